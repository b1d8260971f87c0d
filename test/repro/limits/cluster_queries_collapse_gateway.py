#!/usr/bin/env python3
"""After one short stall, a gateway does not recover under a rate of cluster queries that is within its capacity.

Promise: a query returns what two healthy replicas agree on within 50 ms, and no duty is lost.

Trigger: a gateway on two cores reads three replicas over TLS, with 120,000 validators and 1,000 streams. 500 connections
send a constant 2,500 queries a second for one cluster's duties of a slot, which need about one core. The gateway is
paused once for 0.2 s; an accidental stall of over 30 ms often starts the collapse earlier. The verdict counts the 10 s
that begin 5 s after the pause. CONTROL=1 sends the same rate over 16 connections, so that the pause causes no burst.

Cause: gateway/requests.go:78 and gateway/config.go:82-88. A cluster query uses net/http, with a deadline of 30 ms. Each
request that times out closes its connection, so that a later one needs a new connection and a TLS handshake. Up to 768
concurrent handshakes outlive their requests and saturate the gateway, so those requests time out too. The votes and the
deliveries wait in the same run queue.
"""

import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from harness import IS_CONTROL, HarnessError, count_duties, print_seconds, print_slots, run_case, use_private_loopback

QUERY_RATE, RAMP_SECONDS, PAUSE_SECOND, END_SECOND = 2500, 6, 10, 25


def get_resolved_share(queries, seconds):
    statuses = [queries.get(str(second), {"statuses": {}})["statuses"] for second in seconds]
    return sum(entry.get("resolved", 0) for entry in statuses) / max(1, sum(sum(entry.values()) for entry in statuses))


def check_recovery(world):
    use_private_loopback()
    world.build_loadgen()
    world.start_beacon(120_000)
    node_flags, gateway_flags = world.create_certificate()
    world.start_replicas(node_flags)
    gateway = world.start_gateway(flags=gateway_flags)
    streams = world.start_load(gateway, "streams", END_SECOND + 4, count=1000, cluster_count=10_000)
    time.sleep(2)
    load = world.start_load(
        gateway,
        "queries",
        END_SECOND,
        count=16 if IS_CONTROL else 500,
        rate=QUERY_RATE,
        ramp=f"{RAMP_SECONDS}s",
        kind="cluster",
        cluster_count=10_000,
        source_network=78,
    )
    time.sleep(PAUSE_SECOND - 3)
    cpu_seconds = gateway.read_cpu_seconds()
    time.sleep(3)
    cores_before = (gateway.read_cpu_seconds() - cpu_seconds) / 3
    gateway.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    gateway.send_signal(signal.SIGCONT)
    time.sleep(5)
    first_slot, cpu_seconds = world.get_slot() + 1, gateway.read_cpu_seconds()
    queries = load.read_summary()
    cores_after, slots = (gateway.read_cpu_seconds() - cpu_seconds) / 10, range(first_slot, world.get_slot())
    summary = streams.read_summary()
    print_seconds(queries)
    print_slots(summary, ("attester", "aggregator"))
    share_before = get_resolved_share(queries, range(RAMP_SECONDS, PAUSE_SECOND - 1))
    late_seconds = range(PAUSE_SECOND + 5, END_SECOND)
    share_after = get_resolved_share(queries, late_seconds)
    if get_resolved_share(queries, range(3)) < 0.8:
        raise HarnessError("the gateway does not resolve the first queries of the ramp")
    rate = sum(sum(queries.get(str(second), {"statuses": {}})["statuses"].values()) for second in late_seconds) // len(
        late_seconds
    )
    total_count = count_duties(summary, slots, "attester/", "aggregator/")
    lost_count = total_count - count_duties(summary, slots, "attester/fired", "aggregator/fired")
    return share_after < 0.9, (
        f"resolved queries: {share_before:.1%} at {cores_before:.1f} cores before the pause, {share_after:.1%} at {cores_after:.1f} cores "
        f"and {rate} a second 5 to 15 s later; {lost_count} of {total_count} duties lost then"
    )


run_case(check_recovery)
