"""Runs one node under random faults, records its clients, and checks the record.

Usage: record_history.py BIN_DIRECTORY OUTPUT_DIRECTORY SEED SECONDS FAULT,FAULT,...
"""

import asyncio
import contextlib
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import time
import traceback
import uuid
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

from beacon import build_error
from chain import DUTY_TYPES, FAR_FUTURE_EPOCH, Branch
from daemon import Subscriber, replay_events
from world import World

bin_directory, output_directory, seed, seconds, kinds = sys.argv[1:6]
generator = random.Random(int(seed))
directory = Path(output_directory) / seed
shutil.rmtree(directory, ignore_errors=True)
directory.mkdir(parents=True)
world = World(bin_directory + "/dutyd", directory, None)
faults, violations = [], defaultdict(list)
choice, uniform = generator.choice, generator.uniform


async def follow_intermittently(subscriber):
    while True:
        task = asyncio.create_task(subscriber.follow_events())
        await asyncio.sleep(random.uniform(0.05, 3))
        task.cancel()
        if not subscriber.is_finishing:
            await asyncio.sleep(random.choice([0, 0.3, 2, 8, 25]) * random.random())


async def inject_fault(daemon, kind):
    chain = world.chain
    duration = choice([0, 0.3, 0.8, 1.5, 3, 6, 12, 20]) * uniform(0.7, 1.1)
    if "extended" in kinds and kind != "upstream":
        duration *= 4
    fault = {"kind": kind, "start": round(chain.get_position(), 2), "end": 1e9}
    faults.append(fault)
    if kind in ("kill", "term", "reboot", "wipe", "restore"):
        if daemon.process.poll() is not None:
            violations["exited"].append((fault["start"], daemon.process.returncode))
        exit_seconds = await daemon.stop_process(
            signal.SIGKILL if kind == "kill" or kind != "term" and choice([0, 1]) else signal.SIGTERM
        )
        if exit_seconds > 0.3 and not daemon.faults.get("sync_stalled") and not daemon.faults.get("sync_latency_ms"):
            violations["slow_exit"].append((fault["start"], exit_seconds))
        if kind == "reboot":
            daemon.set_boot_id(uuid.uuid4())
            if choice([0, 1]):
                shutil.rmtree(daemon.directory / "runtime")
        if kind == "wipe" or kind == "restore" and (daemon.directory / "backup").exists():
            shutil.rmtree(daemon.directory / "data")
            if kind == "restore":
                shutil.copytree(daemon.directory / "backup", daemon.directory / "data")
        await asyncio.sleep(duration)
        await daemon.start_process()
    elif kind == "backup":
        shutil.rmtree(daemon.directory / "backup", ignore_errors=True)
        await asyncio.to_thread(
            daemon.run_command, "backup", *daemon.store_flags[:2], "--output-dir", str(daemon.directory / "backup")
        )
    elif kind == "pause":
        daemon.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(duration)
        daemon.process.send_signal(signal.SIGCONT)
    elif kind in ("cut", "cut_one"):
        nodes = world.nodes if kind == "cut" else world.nodes[1:][-1:]
        for node in nodes:
            node.set_offline(True)
        await asyncio.sleep(duration)
        for node in nodes:
            node.set_offline(False)
    elif kind == "fork_one":
        if len(world.nodes) > 1:
            fault["node"] = generator.randrange(3) if len(world.nodes) == 3 else 1
            node = world.nodes[fault["node"]]
            node.follows_chain = False
            depth = generator.randint(1, 14)
            fork = Branch(f"fork-{len(faults)}", world.branch, node.view.head_slot - depth + 1)
            node.set_head(fork, node.view.head_slot, depth)
            for _ in range(int(duration / chain.slot_seconds) + 1):
                await world.wait_until(int(chain.get_position()) + 1.15)
                node.set_head(fork, int(chain.get_position()))
            node.set_head(world.branch, int(chain.get_position()), node.view.head_slot - fork.fork_slot + 1)
            node.follows_chain = True
    elif kind == "upstream":
        if len(world.nodes) > 1:
            mode = fault["mode"] = choice(["hang", "error", "offline", "optimistic", "lag", "silent", "date", "slow"])
            fault["node"] = generator.randrange(
                0 if mode in ("hang", "error", "offline", "optimistic") or len(world.nodes) == 3 else 1,
                len(world.nodes),
            )
            node = world.nodes[fault["node"]]

            async def intercept_request(request):
                if mode == "error":
                    return build_error(503)
                await asyncio.sleep(duration * 2 if mode == "hang" else 2.5)

            node.intercept_request = intercept_request if mode in ("hang", "error", "slow") else None
            node.set_offline(mode == "offline")
            node.health["is_optimistic"] = mode == "optimistic"
            node.follows_chain = mode != "lag"
            node.clock_offset = choice([-30, -4, 4, 30]) if mode == "date" else 0
            node.silent_connections = set(node.streams) if mode in ("silent", "hang") else set()
            await asyncio.sleep(duration * 2)
            node.intercept_request, node.follows_chain, node.clock_offset, node.health["is_optimistic"] = (
                None,
                True,
                0,
                False,
            )
            node.set_offline(False)
            node.silent_connections = set()
    elif kind == "resync":
        if len(world.nodes) > 1:
            fault["node"] = generator.randrange(len(world.nodes))
            node = world.nodes[fault["node"]]
            node.set_offline(True)
            node.follows_chain = False
            await asyncio.sleep(duration / 2)
            head_slot = node.view.head_slot - choice([0, 3, 12, 20])
            node.set_head(world.branch, head_slot, is_announced=False)
            node.health["is_syncing"] = True
            node.set_offline(False)
            while head_slot < chain.get_position() - 1.3:
                await asyncio.sleep(0.6)
                head_slot += 1
                node.set_head(world.branch, head_slot, is_announced=choice([True, False]))
            node.follows_chain, node.health["is_syncing"] = True, False
    elif kind == "tip":
        await world.wait_until((int(chain.get_position()) // 8 + 1) * 8 + uniform(-0.7, 1.9))
        fault["start"] = round(chain.get_position(), 2)
        fault["fork_slot"] = world.nodes[0].view.head_slot - generator.randint(0, 2)
        world.inject_reorg(fault["fork_slot"])
    elif kind in ("fill", "inodes", "runtime_fill"):
        filler = daemon.directory / ("runtime_volume" if kind == "runtime_fill" else "volume") / "filler"
        filler.mkdir()
        with contextlib.suppress(OSError):
            for number in range(10_000):
                (filler / str(number)).write_bytes(b"" if kind == "inodes" else bytes(1 << 20))
        await asyncio.sleep(duration * 2)
        shutil.rmtree(filler)
    elif kind == "runtime_delete":
        shutil.rmtree(daemon.store_flags[3], ignore_errors=True)
    elif kind == "file_limit":
        process = daemon.process
        with contextlib.suppress(OSError):
            limits = resource.prlimit(process.pid, resource.RLIMIT_NOFILE)
            resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
            await asyncio.sleep(duration)
            if process.poll() is None:
                resource.prlimit(process.pid, resource.RLIMIT_NOFILE, limits)
    elif kind == "list":
        listed = [index for index in chain.indices if index % 3 or choice([0, 1])]
        daemon.write_validators(listed, choice([False, True]))
        try:
            document = await daemon.fetch_json("/v1/reload", "POST")
            if "code" not in document:
                fault["listed"] = listed
        except Exception:
            pass
    elif kind == "reload":
        daemon.process.send_signal(signal.SIGHUP) if daemon.port else None
    elif kind == "reorg":
        fault["fork_slot"] = world.nodes[0].view.head_slot - generator.randint(0, 25)
        world.inject_reorg(fault["fork_slot"])
    elif kind == "drift":
        fault["value"] = generator.randint(-450, 450)
        daemon.set_faults(clock_offset_ms=fault["value"])
    elif kind == "step":
        fault["value"] = choice([-1, 1]) * choice([5000, 7000, 9000, 11000, 20000, 3600_000])
        daemon.set_faults(clock_offset_ms=fault["value"])
        await asyncio.sleep(duration)
        daemon.set_faults(clock_offset_ms=0)
    else:
        fault["value"] = choice([100, 400, 900, 2500]) if kind == "sync_latency_ms" else True
        daemon.set_faults(**{kind: fault["value"]})
        await asyncio.sleep(duration)
        daemon.set_faults(**{kind: 0 if kind == "sync_latency_ms" else False})
    fault["end"] = round(chain.get_position(), 2)


async def inject_faults(daemon, selected, end_time):
    while selected:
        await asyncio.sleep(choice([0.2, 1, 3, 10, 25] if int(seed) % 4 == 0 else [10, 25, 40]) * uniform(0.3, 1.2))
        if time.time() > end_time:
            return
        await inject_fault(daemon, choice(selected))


def is_toggled(index):
    return "list" in kinds and index % 3 == 0


def get_content(event):
    content = {
        key: value for key, value in event.items() if key not in ("received_position", "deadline", "definitions")
    }
    if content["status"] in ("fired", "expired"):
        content["status"] = "fired"
        content.pop("reason", None)
    return content


def describe_event(event):
    return (
        f"{event['slot']}/{event['type']}/{event['status']}/{event.get('reason')}/{len(event.get('validators') or [])}"
    )


def check_history(daemon, subscribers, replay, last_slot):
    chain = world.chain
    lost_until = max([fault["end"] + 2 for fault in faults if fault["kind"] in ("wipe", "restore")], default=0)
    replayed = {event["id"]: event for event in replay[1]}
    identities, statuses = defaultdict(set), defaultdict(set)
    for name, subscriber in subscribers.items():
        slots = [event["slot"] for event in subscriber.slot_events if event["slot"] <= last_slot]
        if slots != list(range(world.start_slot, last_slot + 1)):
            violations["slots"].append((name, [(a, b) for a, b in zip(slots, slots[1:]) if b != a + 1], slots[-1:]))
        events = [event for event in subscriber.duty_events if event["slot"] <= last_slot]
        for identifier, count in Counter(event["id"] for event in events).items():
            if count > 1:
                violations["repeated_id"].append((name, identifier))
        seen = {event["id"] for event in events}
        unknown = {(event["slot"], event["type"]) for event in events if event.get("reason") == "no_record"}
        error_slots = {event["slot"] for event in subscriber.slot_events if event.get("reason") == "store_error"}
        for event in events:
            if event["status"] == "fired" and not event["slot"] <= event["received_position"] < event["slot"] + 1.03:
                violations["outside_slot"].append((name, describe_event(event), event["received_position"]))
            if event["slot"] <= lost_until or event.get("reason") == "no_record":
                continue
            label = "fired" if event["status"] in ("fired", "expired") else "miss"
            if event["id"] not in replayed:
                violations["not_replayed_" + label].append((name, describe_event(event)))
            elif (live := get_content(event)) != (stored := get_content(replayed[event["id"]])):
                violations["changed_" + label].append(
                    (name, describe_event(event), [key for key in {*live, *stored} if live.get(key) != stored.get(key)])
                )
        for identifier, event in replayed.items():
            if (
                identifier not in seen
                and event["slot"] > lost_until
                and (event["slot"], event["type"]) not in unknown
                and event["slot"] not in error_slots
            ):
                violations["not_delivered"].append((name, describe_event(event)))
        reported = {
            (event["type"], event["slot"], int(index)) for event in events for index in event.get("validators") or []
        }
        attested = {(index, slot // chain.slots_per_epoch) for kind, slot, index in reported if kind == "attester"}
        unnamed = {(event["type"], event["slot"]) for event in events if not event.get("validators")}
        for slot in range(max(world.start_slot, int(lost_until) + 1), last_slot + 1):
            for kind in DUTY_TYPES:
                indices = set.intersection(
                    *(set(world.get_duties(branch, kind, slot)) for branch in world.list_branches(slot - 1, slot + 12))
                )
                absent = [
                    i
                    for i in indices
                    if not is_toggled(i)
                    and (kind, slot, i) not in reported
                    and not (kind == "attester" and (i, slot // 8) in attested)
                ]
                if (
                    absent
                    and (kind, slot) not in unnamed
                    and slot not in error_slots
                    and not (kind == "payload_attester" and chain.slot_seconds == 2)
                ):
                    violations["unreported"].append((name, slot, kind, len(absent)))
    for event in [*replay[1], *(event for subscriber in subscribers.values() for event in subscriber.duty_events)]:
        for index in event.get("validators") or []:
            statuses[event["type"], event["slot"], index].add(get_content(event)["status"])
            if event["status"] in ("fired", "expired"):
                identities[event["type"], event["slot"] // (8 if event["type"] == "attester" else 1), index].add(
                    event["id"]
                )
    violations["fired_twice"] = [(key, ids) for key, ids in identities.items() if len(ids) > 1]
    violations["fired_and_missed"] = sorted(
        {key[:2] for key, values in statuses.items() if {"fired", "missed"} <= values and key[1] > lost_until}
    )
    fired = set()
    for event in daemon.subscriber.list_events("fired"):
        rows = {int(row["validator_index"]): row for row in event["definitions"]}
        fired |= {(event["type"], event["slot"], index) for index in rows}
        offset = (datetime.fromisoformat(event["due_at"]) - datetime.fromisoformat(event["slot_start"])).total_seconds()
        slot_seconds = chain.get_time(event["slot"] + 1) - chain.get_time(event["slot"])
        if (
            "step" not in kinds
            and abs(offset - max(0.5, chain.get_due_fraction(event["type"], event["slot"]) * slot_seconds)) > 0.05
        ):
            violations["due_time"].append((describe_event(event), offset))
        changes = [f for f in faults if f["kind"] == "list" and f["start"] < event["received_position"] + 0.02]
        if (
            changes
            and changes[-1]["end"] < event["received_position"] - 0.05
            and set(rows) - set(changes[-1].get("listed", rows))
        ):
            violations["removed_fired"].append(describe_event(event))
        branches = world.list_branches(event["received_position"] - 0.15, event["received_position"])
        if not any(
            rows.items() <= world.get_duties(branch, event["type"], event["slot"]).items() for branch in branches
        ):
            if not any(
                f["kind"] in ("cut", "pause") and f["start"] <= event["slot"] + 1 and event["slot"] <= f["end"] + 1
                for f in faults
            ):
                violations["orphan_fired"].append((describe_event(event), event.get("verified")))

    def is_excused(kind, slot, index):
        if kind == "payload_attester" and chain.slot_seconds == 2 or slot < world.start_slot + 2 or is_toggled(index):
            return True
        for fault in faults:
            name, end = fault["kind"], fault["end"]
            if (
                name in ("backup", "cut_one", "fork_one", "upstream", "reload", "list", "resync")
                or name == "tip"
                and chain.fulu_epoch == 0
                and chain.gloas_epoch == 0
            ):
                continue
            if name in ("kill", "term", "reboot", "wipe", "restore"):
                end += 5.5 / min(chain.slot_seconds, *(s for _, s in chain.slot_schedule), 12)
            if name == "step" or name == "sync_latency_ms":
                end += 3 / chain.slot_seconds
            if name == "cut":
                end += 2
            if (
                name == "cut"
                and fault["start"] < slot < fault["end"]
                and slot // 8 == fault["start"] // 8
                and not any(f["kind"] == "reorg" for f in faults)
                and fault["start"] % 8 > 4
            ):
                continue
            has_reorg = any(f["kind"] in ("reorg", "fork_one") and abs(f["start"] - slot) < 24 for f in faults)
            is_restart = name in ("kill", "term") and (has_reorg or int(fault["start"] - 1) // 8 != int(end) // 8)
            if kind == "attester" and (name in ("reboot", "wipe", "restore", "reorg") or is_restart):
                end = (int(end) // 8 + 1) * 8 - 0.3
            if fault["start"] - 1.05 <= slot <= end + 0.2:
                return True
        return False

    violations["lost"] = sorted(
        {(slot, kind) for kind, slot, _ in world.list_expected(last_slot, fired, is_excused) - fired}
    )
    for answer in daemon.answers:
        if answer.result["status"] != "unresolved":
            rows = {int(row["validator_index"]): row for row in answer.result.get("definitions", [])}
            is_cut = any(
                f["kind"] == "cut" and f["start"] <= answer.received_position and answer.sent_position <= f["end"] + 1
                for f in faults
            )
            branches = world.list_branches(answer.sent_position - (3 if is_cut else 0.15), answer.received_position)

            def select_rows(all_rows):
                return {index: row for index, row in all_rows.items() if not is_toggled(index)}

            if all(
                select_rows(world.get_duties(branch, answer.duty_type, answer.slot)) != select_rows(rows)
                for branch in branches
            ):
                violations["wrong_answer"].append(
                    (answer.duty_type, answer.slot, answer.result["status"], round(answer.sent_position, 2))
                )
    return len(fired)


async def run_history():
    parameters = dict(
        node_count=choice([1, 2, 3]),
        slot_seconds=choice([2, 3, 3]),
        validator_count=choice([6, 64, 200]),
        gloas_epoch=choice([0, 12, 13, FAR_FUTURE_EPOCH]),
        epochs_per_period=choice([4, 256]),
        start_slot=generator.randint(80, 87),
    )
    parameters["fulu_epoch"] = 0 if parameters["gloas_epoch"] < 12 else choice([0, 0, 11])
    if parameters["gloas_epoch"] != FAR_FUTURE_EPOCH:
        parameters["slot_seconds"] = 3
    if "schedule" in kinds:
        parameters.update(slot_seconds=choice([3, 6]), gloas_epoch=11, fulu_epoch=0)
        parameters["slot_schedule"] = [(choice([11, 12]), 9 - parameters["slot_seconds"])]
    elif "long" in kinds:
        parameters.update(slot_seconds=12, start_slot=85, gloas_epoch=choice([0, 11, FAR_FUTURE_EPOCH]), fulu_epoch=0)
    if "multi" in kinds:
        parameters["node_count"] = choice([2, 3])
    if "upgrade" in kinds:
        parameters.update(gloas_epoch=14, slot_seconds=3, slot_schedule=choice([[], [(14, 4)]]))
    halt_start = generator.randint(90, 104)
    halted_slots = range(halt_start, halt_start + (generator.randint(8, 28) if "halt" in kinds else 0))
    parameters["empty_slots"] = [slot for slot in range(90, 400) if generator.random() < 0.1 or slot in halted_slots]
    await world.create_chain(**parameters)
    parameters["empty_slots"] = halted_slots
    has_finality, flags = choice([True, False]), choice([[], [], [], ["--commit-lead", "200ms"]])
    flags += choice([[], ["--retention", "1h"]])
    if choice([0, 1]):
        world.chain.lifetimes = {
            index: choice([(0, 0, generator.randint(9, 16)), (0, generator.randint(10, 16), FAR_FUTURE_EPOCH)])
            for index in world.chain.indices
            if generator.random() < 0.4
        }
    world.block_fraction = choice([0.05, 0.15, 0.3])
    for node in world.nodes:
        node.has_finality = has_finality

    async def upgrade_node(node, position):
        await world.wait_until(position)
        faults.append(
            {
                "kind": "cut" if len(world.nodes) == 1 else "upstream",
                "start": position,
                "end": position + 1,
                "mode": "upgrade",
            }
        )
        node.set_offline(True)
        await asyncio.sleep(uniform(0.2, 3))
        node.knows_gloas = node.knows_slot_schedule = True
        node.set_offline(False)

    async def delay_request(request):
        await asyncio.sleep(min(random.lognormvariate(-3, 1.3), 2.8))

    for number, node in enumerate(world.nodes):
        if "latency" in kinds:
            node.intercept_request = delay_request
        if "upgrade" in kinds:
            node.knows_gloas = node.knows_slot_schedule = False
            is_late = number > 0 and number == len(world.nodes) - 1 and choice([0, 1])
            world.start_task(upgrade_node(node, 120 if is_late else uniform(90 + 7 * number, 96 + 7 * number)))
    daemon = world.create_daemon(flags=flags, is_initialized=False, early_wakeup_ms=2, early_wakeup_probability=0.3)
    if "volume" in kinds:  # The caller provides a private mount namespace.
        for name, position in (("volume", 1), ("runtime_volume", 3)):
            (daemon.directory / name).mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=12m,nr_inodes=400", "none", daemon.directory / name], check=True
            )
            daemon.store_flags[position] = str(daemon.directory / name / "dutyd")
    daemon.run_command("init", *daemon.store_flags)
    await world.launch_daemon(daemon)
    subscribers = {"live": daemon.subscriber}
    for name in ("a", "b", "c"):
        subscribers[name] = Subscriber(daemon, world.start_slot)
        subscribers[name].is_finishing = False
        world.start_task(follow_intermittently(subscribers[name]))
    filtered = {
        query: Subscriber(daemon, world.start_slot)
        for query in ("&cluster=c1", "&cluster=c2&cluster=c4&types=attester", "&types=proposer&notices=batch_end,epoch")
    }
    for query, subscriber in filtered.items():
        subscriber.query, subscriber.is_finishing = query, False
        world.start_task(follow_intermittently(subscriber))
    unready = defaultdict(list)

    async def poll_readiness():
        while True:
            await asyncio.sleep(0.2)
            position = world.chain.get_position()
            try:
                document = await daemon.fetch_json("/readyz")
            except Exception:
                continue
            if position > world.start_slot + 2 and not any(
                f["start"] - 0.5 < position < f["end"] + 9
                for f in faults
                if f["kind"] not in ("upstream", "resync", "fork_one", "reload", "tip")
            ):
                for reason in document.get("reasons") or []:
                    unready[reason].append(round(position, 1))

    world.start_task(poll_readiness())
    groups = [
        ("kill", "term", "reboot", "wipe", "restore", "pause", "backup"),
        ("reorg", "tip"),
        ("reload", "list"),
        ("cut", "cut_one", "fork_one", "upstream", "resync"),
        ("drift", "step"),
        (
            "disk_full",
            "sync_error",
            "sync_stalled",
            "sync_latency_ms",
            "fill",
            "inodes",
            "runtime_fill",
            "runtime_delete",
            "file_limit",
        ),
    ]
    await asyncio.sleep(3)
    end_time = time.time() + float(seconds)
    await asyncio.gather(
        *(inject_faults(daemon, [kind for kind in kinds.split(",") if kind in group], end_time) for group in groups)
    )
    for subscriber in (*subscribers.values(), *filtered.values()):
        subscriber.is_finishing = True
    await asyncio.sleep(28)
    last_slot = int(world.chain.get_position()) - 2
    replay = await asyncio.wait_for(replay_events(daemon, world.start_slot, last_slot), 10)
    fired_count = check_history(daemon, subscribers, replay, last_slot)
    for query, subscriber in filtered.items():

        def list_rows(events):
            return Counter(
                (e["id"], int(i))
                for e in events
                if e["slot"] <= last_slot and e["status"] in ("fired", "expired")
                for i in e["validators"]
            )

        expected = list_rows(e for e in replay[1] if "types" not in query or e["type"] in query)
        expected = Counter(row for row in expected if "cluster" not in query or f"c{row[1] % 5}" in query)
        received = list_rows(subscriber.duty_events)
        slots = [event["slot"] for event in subscriber.slot_events if event["slot"] <= last_slot]
        if received != expected or slots != list(range(world.start_slot, last_slot + 1)):
            violations["filtered"].append(
                (query, len(slots), list(expected - received)[:2], list(received - expected)[:2])
            )
    violations["unready"] = [
        (reason, len(positions), positions[0]) for reason, positions in unready.items() if "ptc" not in reason
    ]
    violations["unresolved"] = sorted(
        {
            (a.duty_type, a.slot, a.result.get("reason"))
            for a in daemon.answers
            if a.result["status"] == "unresolved"
            and (a.duty_type != "payload_attester" or a.slot % 8)
            and a.slot // 8 == int(a.sent_position) // 8
            and a.sent_position > world.start_slot + 2
            and not any(
                f["start"] - 0.5 < a.sent_position < f["end"] + 2
                for f in faults
                if f["kind"] not in ("upstream", "resync", "fork_one", "reload")
            )
        }
    )
    await daemon.restart_process()
    await asyncio.sleep(2)
    second = await asyncio.wait_for(replay_events(daemon, world.start_slot, last_slot), 10)
    before, after = ({event["id"]: get_content(event) for event in events[1]} for events in (replay, second))
    violations["replay_changes_at_restart"] = [
        (key in before, key in after, describe_event(before.get(key) or after[key]))
        for key in sorted({*before, *after})
        if before.get(key) != after.get(key)
    ]
    (directory / "history.json").write_text(
        json.dumps(
            {
                "faults": faults,
                "genesis": world.chain.genesis_time,
                "replay": replay,
                "second": second,
                **{name: [s.slot_events, s.duty_events] for name, s in subscribers.items()},
            }
        )
    )
    print(
        f"== {seed} {kinds} {list(parameters.values())} finality={has_finality} {flags} faults={len(faults)} fired={fired_count} answers={len(daemon.answers)}"
    )
    for name, entries in violations.items():
        if entries:
            print("  ", name, len(entries), str(entries[:5])[:330])


try:
    asyncio.new_event_loop().run_until_complete(run_history())
except Exception:
    print("==", seed, kinds, faults[-4:], traceback.format_exc()[-700:])
finally:
    world.kill_daemons()
sys.stdout.flush()
os._exit(0)
