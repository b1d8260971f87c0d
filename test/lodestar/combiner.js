// Stands for a cluster's consensus and threshold signature: node combiner.js PORT BEACON_URL
//
// A signer posts a fired duty event, or a proposer_preferences notice, to /OPERATOR. That share counts only while its
// request is open, as a consensus round needs its participants. At three equal shares the combiner signs with the
// interop keys, publishes and responds. It has no slashing protection, and prints each share, signature and accepted
// publication as a JSON line, so that a test sees a repeat.
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { connectValidatorClient } from "./validator_client.js";

/** @import { ServerResponse } from "node:http" */
/** @import { Share } from "./validator_client.js" */
/**
 * @typedef {object} Session
 * @property {Map<number, ServerResponse>} responses
 * @property {() => Promise<void>} publishDuty
 * @property {Promise<string>} [errorMessage]
 */

const QUORUM_SIZE = 3;
const [port, beaconUrl] = process.argv.slice(2);
const prepareDuty = await connectValidatorClient(beaconUrl);
/** @type {Map<string, Session>} */
const sessions = new Map();
/** Publications are sequential, so that an attestation follows the import of its slot's block. */
let lastPublication = Promise.resolve("");

/**
 * @param {"share" | "signature" | "publication"} kind
 * @param {Share} event
 * @param {number} [operator]
 * @returns {void}
 */
function printRecords(kind, { notice, type, slot, definitions = [] }, operator) {
  for (const { validator_index: validator } of definitions) {
    console.log(JSON.stringify({ kind, operator, type: notice ?? type, slot, validator }));
  }
}

/**
 * @param {number} operator
 * @param {Share} event
 * @param {ServerResponse} response
 * @returns {Promise<void>}
 */
async function addShare(operator, event, response) {
  printRecords("share", event, operator);
  const key = JSON.stringify([event.type, event.slot, event.definitions, event.notice && event.dependent_root]);
  /** @type {Session} */
  const session = sessions.get(key) ?? { responses: new Map(), publishDuty: prepareDuty(event) };
  sessions.set(key, session);
  session.responses.set(operator, response);
  if (!session.errorMessage) {
    if ([...session.responses.values()].filter((open) => !open.closed).length < QUORUM_SIZE) return;
    printRecords("signature", event);
    const publication = lastPublication.then(session.publishDuty).then(() => printRecords("publication", event));
    session.errorMessage = publication.then(() => "", String);
    if (!event.notice) lastPublication = session.errorMessage; // An epoch's preferences must not delay a block.
  }
  const errorMessage = await session.errorMessage;
  if (errorMessage && event.notice) console.error(`${event.notice} of slot ${event.slot}: ${errorMessage}`);
  for (const waiting of session.responses.values()) waiting.writeHead(errorMessage ? 502 : 200).end(errorMessage);
  session.responses.clear();
}

createServer((request, response) => {
  json(request).then((event) => addShare(Number(request.url?.slice(1)), /** @type {Share} */ (event), response), () => response.destroy());
}).listen(Number(port), "127.0.0.1", () => console.error("combiner is listening"));
