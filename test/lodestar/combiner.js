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
 * One validator's duty. A node's event has all validators of its slot, and a gateway's has one.
 * @typedef {object} Session
 * @property {Map<number, ServerResponse>} responses
 * @property {() => Promise<void>} publishDuty
 * @property {PromiseWithResolvers<void>} completion
 * @property {boolean} isSigned
 */

const QUORUM_SIZE = 3;
const [port, beaconUrl] = process.argv.slice(2);
const prepareDuty = await connectValidatorClient(beaconUrl);
/** @type {Map<string, Session>} */
const sessions = new Map();
/** Publications are sequential, so that an attestation follows the import of its slot's block. */
let lastPublication = Promise.resolve();

/**
 * @param {"share" | "signature" | "publication"} kind
 * @param {Share} share
 * @param {number} [operator]
 * @returns {void}
 */
function printRecord(kind, { notice, type, slot, definitions }, operator) {
  const validator = definitions[0].validator_index;
  console.log(JSON.stringify({ kind, operator, type: notice ?? type, slot, validator }));
}

/**
 * Resolves once the duty is published.
 * @param {number} operator
 * @param {Share} share It has one definition.
 * @param {ServerResponse} response
 * @returns {Promise<void>}
 */
function addShare(operator, share, response) {
  printRecord("share", share, operator);
  const key = JSON.stringify([share.type, share.slot, share.definitions, share.notice && share.dependent_root]);
  /** @type {Session} */
  const session = sessions.get(key) ?? {
    responses: new Map(), publishDuty: prepareDuty(share), completion: Promise.withResolvers(), isSigned: false,
  };
  sessions.set(key, session);
  session.responses.set(operator, response);
  if (!session.isSigned && [...session.responses.values()].filter((open) => !open.closed).length >= QUORUM_SIZE) {
    session.isSigned = true;
    printRecord("signature", share);
    const publication = lastPublication.then(session.publishDuty).then(() => printRecord("publication", share));
    session.completion.resolve(publication);
    const settled = publication.catch((error) => console.error(`${key}: ${error}`));
    if (!share.notice) lastPublication = settled; // An epoch's preferences must not delay a block.
  }
  return session.completion.promise;
}

createServer(async (request, response) => {
  try {
    const event = /** @type {Share} */ (await json(request));
    const shares = event.definitions.map((definition) => ({ ...event, definitions: [definition] }));
    await Promise.all(shares.map((share) => addShare(Number(request.url?.slice(1)), share, response)));
    response.end();
  } catch (error) {
    response.writeHead(502).end(String(error));
  }
}).listen(Number(port), "127.0.0.1", () => console.error("combiner is listening"));
