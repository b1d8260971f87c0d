import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { followDutyEvents } from "./events.js";
import { Signer } from "./signer.js";

/** @import { DutyEvent } from "./events.js" */

/**
 * @param {string} id
 * @param {number} remainingMs The time until the end of the event's slot.
 * @returns {DutyEvent}
 */
function newEvent(id, remainingMs, status = "fired") {
  const now = Date.now();
  const [slot_start, slot_end, deadline] = [-120_000, 0, -500].map((offset) => new Date(now + remainingMs + offset).toISOString());
  return { id, type: "proposer", slot: "1", status, slot_start, slot_end, deadline };
}

/**
 * Returns a function that starts a signer. All of them share one state file.
 * @param {import("node:test").TestContext} context
 * @param {number} latestOffsetMs dutyd's upper bound of true time minus this host's clock.
 * @returns {(performDuty: (event: DutyEvent) => Promise<void>) => Signer}
 */
function newSignerFactory(context, latestOffsetMs = 500) {
  const directory = mkdtempSync(join(tmpdir(), "signer-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const readLatestTime = async () => Date.now() + latestOffsetMs;
  return (performDuty) => new Signer({ statePath: join(directory, "state.json"), maxDriftMs: 500, readLatestTime, performDuty });
}

test("the stream reconnects with its token after any status, a truncated event and a silence", { timeout: 60_000 }, async (context) => {
  const event = newEvent("1-a-1", 60_000);
  /** @type {((response: import("node:http").ServerResponse) => void)[]} */
  const handlers = [
    ...[502, 503, 401, 204].map((status) => (/** @type {import("node:http").ServerResponse} */ response) => response.writeHead(status).end()),
    (response) => response.end('event: duty\ndata: {"id":'),
    (response) => response.write(": heartbeat\n"),
    () => {},
    (response) => response.write(`event: slot\ndata: {}\n\nevent: duty\ndata: ${JSON.stringify(event)}\n\n`),
  ];
  /** @type {unknown[]} */
  const authorizations = [];
  const server = createServer((request, response) => handlers[Math.min(authorizations.push(request.headers.authorization), handlers.length) - 1](response));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const url = new URL(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`);

  /** @type {DutyEvent[]} */
  const received = [];
  const controller = new AbortController();
  await followDutyEvents({ url, token: "secret", idleTimeoutMs: 300, signal: controller.signal }, (delivered) => {
    received.push(delivered);
    controller.abort();
  });
  assert.deepEqual(received, [event]);
  assert.deepEqual(new Set(authorizations), new Set(["Bearer secret"]));
});

test("a restart inside a slot resumes the unfinished duty and does not repeat the completed one", async (context) => {
  const startSigner = newSignerFactory(context);
  const [completed, unfinished] = [newEvent("1-a-1", 60_000), newEvent("1-a-2", 60_000)];
  /** @type {string[]} */
  const startedIds = [];
  const first = startSigner(async (event) => {
    startedIds.push(event.id);
    if (event === unfinished) await new Promise(() => {});
  });
  void first.handleEvent(unfinished);
  for (const event of [completed, completed, unfinished]) await first.handleEvent(event);
  assert.deepEqual(startedIds.splice(0), [unfinished.id, completed.id]);

  const second = startSigner(async (event) => void startedIds.push(event.id));
  for (const event of [completed, unfinished]) await second.handleEvent(event);
  assert.deepEqual(startedIds, [unfinished.id]);
});

test("a duty starts only if it is fired and its slot has certainly not ended", async (context) => {
  /** @type {string[]} */
  const startedIds = [];
  const signer = newSignerFactory(context)(async (event) => void startedIds.push(event.id));
  for (const event of [newEvent("late", 499), newEvent("missed", 60_000, "missed"), newEvent("expired", 60_000, "expired"), newEvent("open", 60_000)]) {
    await signer.handleEvent(event);
  }
  assert.deepEqual(startedIds, ["open"]);
});

test("dutyd's clock decides if the deadline field and the slot's end disagree", async (context) => {
  const event = { ...newEvent("1-a-1", -30_000), deadline: new Date(Date.now() + 30_000).toISOString() };
  for (const [latestOffsetMs, expectedCount] of [[-60_000, 1], [500, 0]]) {
    let startCount = 0;
    await newSignerFactory(context, latestOffsetMs)(async () => void startCount++).handleEvent(event);
    assert.equal(startCount, expectedCount);
  }
});

test("dutyd's clock decides if it is slow and both tests fail", async (context) => {
  for (const [remainingMs, expectedCount] of [[400, 1], [-500, 0]]) {
    let startCount = 0;
    await newSignerFactory(context, -60_000)(async () => void startCount++).handleEvent(newEvent("1-a-1", remainingMs));
    assert.equal(startCount, expectedCount);
  }
});

test("a duty starts while the previous one's completion is being written", async (context) => {
  /** @type {string[]} */
  const steps = [];
  const signer = newSignerFactory(context)(async (event) => void steps.push(`start ${event.id}`));
  const first = signer.handleEvent(newEvent("first", 60_000)).then(() => steps.push("saved first"));
  await setImmediate();
  await Promise.all([first, signer.handleEvent(newEvent("second", 60_000))]);
  assert.deepEqual(steps, ["start first", "start second", "saved first"]);
});

test("the events of one instant share one write of the state file and one request for dutyd's clock", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "signer-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const statePath = join(directory, "state.json");
  const readLatestTime = context.mock.fn(async () => Date.now() - 60_000);
  const signer = new Signer({ statePath, maxDriftMs: 500, readLatestTime, performDuty: async () => {} });
  const event = { ...newEvent("", -30_000), deadline: new Date(Date.now() + 30_000).toISOString() };
  const stringify = context.mock.method(JSON, "stringify");
  await Promise.all(Array.from({ length: 3750 }, (_, index) => signer.handleEvent({ ...event, id: `1-${index}-2` })));
  assert.equal(stringify.mock.callCount(), 1);
  assert.equal(readLatestTime.mock.callCount(), 1);
  assert.equal(JSON.parse(readFileSync(statePath, "utf8")).length, 3750);
});
