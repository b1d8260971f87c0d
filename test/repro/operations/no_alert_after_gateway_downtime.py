#!/usr/bin/env python3
"""A proposal that is lost while the gateway is down must raise an alert. It needs `prometheus` in PATH or in PROMETHEUS.

Promise: a missed or `unconfirmed` proposal raises an alert.
Trigger: the only gateway is killed for 20 s, which contain a proposal. Prometheus scrapes it and its three replicas. The downtime
  is shorter than the minute of DutydDown.
Control: one node without a gateway has the same downtime.
"""

import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))

from cluster import IS_CONTROL, Signer, format_list, require, run_reproduction
from prometheus import Prometheus

PROPOSAL_SLOT = 101


def run_case(world):
    world.create_chain(start_slot=98, slot_seconds=12)
    beacon = world.start_beacon_node()
    other_proposers = {
        index
        for slot, index in world.fetch_duties(beacon, "proposer", range(96, 128), range(40_000))
        if slot != PROPOSAL_SLOT
    }
    list_text = format_list(index for index in range(40_000) if index not in other_proposers)
    servers = [world.start_node(f"node-{number}", [beacon], list_text) for number in range(1 if IS_CONTROL else 3)]
    if not IS_CONTROL:
        servers.append(world.start_gateway("gateway", servers))
    servers[-1].wait_until_ready()
    signer = Signer(servers[-1])
    prometheus = Prometheus(world, servers)
    require(world.get_position() < PROPOSAL_SLOT - 0.5, "the setup ended too late")
    world.wait_for_position(PROPOSAL_SLOT - 0.5)
    servers[-1].stop_process(signal.SIGKILL)
    time.sleep(20)
    servers[-1].start_process()
    started_at, firing = time.monotonic(), []
    while not firing and time.monotonic() - started_at < 75:
        time.sleep(1)
        firing = [
            name
            for name, state in prometheus.list_alerts()
            if state == "firing" and name not in ("DutydSlowSync", "DutydLowDiskSpace")
        ]
    require(not signer.list_fired("proposer", [PROPOSAL_SLOT]), "the signer has received the proposal in time")
    statuses = [event["status"] for event in signer.other_events if event["type"] == "proposer" and event["validators"]]
    return (
        bool(firing),
        f"the signer got the proposal as {statuses}; firing alerts {time.monotonic() - started_at:.0f} s after the restart: {firing}",
    )


run_reproduction(run_case)
