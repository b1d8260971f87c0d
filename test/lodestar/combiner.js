// Stands for a cluster's consensus and threshold signature: node combiner.js PORT BEACON_URL
//
// A signer posts a fired duty event to /OPERATOR. That share counts only while its request is open, as a consensus
// round needs its participants. At three equal shares the combiner signs with the interop keys, publishes and responds.
// It has no slashing protection, and prints each share and each signature as a JSON line, so that a test sees a repeat.
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { connectValidatorClient } from "./validator_client.js";

/** @import { ServerResponse } from "node:http" */
/** @import { DutyEvent } from "../../examples/signer/events.js" */
/** @typedef {{ responses: Map<number, ServerResponse>, errorMessage?: Promise<string> }} Session */

const QUORUM_SIZE = 3;
const [port, beaconUrl] = process.argv.slice(2);
const publishDuty = await connectValidatorClient(beaconUrl);
/** @type {Map<string, Session>} */
const sessions = new Map();
/** Publications are sequential, so that an attestation follows the import of its slot's block. */
let lastPublication = Promise.resolve("");

/**
 * @param {"share" | "signature"} kind
 * @param {DutyEvent} event
 * @param {number} [operator]
 * @returns {void}
 */
function printRecords(kind, { type, slot, definitions = [] }, operator) {
  for (const { validator_index: validator } of definitions) console.log(JSON.stringify({ kind, operator, type, slot, validator }));
}

/**
 * @param {number} operator
 * @param {DutyEvent} event
 * @param {ServerResponse} response
 * @returns {Promise<void>}
 */
async function addShare(operator, event, response) {
  printRecords("share", event, operator);
  const key = JSON.stringify([event.type, event.slot, event.definitions]);
  const session = sessions.get(key) ?? /** @type {Session} */ ({ responses: new Map() });
  sessions.set(key, session);
  session.responses.set(operator, response);
  if (!session.errorMessage) {
    if ([...session.responses.values()].filter((open) => !open.closed).length < QUORUM_SIZE) return;
    printRecords("signature", event);
    session.errorMessage = lastPublication = lastPublication.then(() => publishDuty(event)).then(() => "", String);
  }
  const errorMessage = await session.errorMessage;
  for (const waiting of session.responses.values()) waiting.writeHead(errorMessage ? 502 : 200).end(errorMessage);
  session.responses.clear();
}

createServer((request, response) => {
  json(request).then((event) => addShare(Number(request.url?.slice(1)), /** @type {DutyEvent} */ (event), response), () => response.destroy());
}).listen(Number(port), "127.0.0.1", () => console.error("combiner is listening"));
