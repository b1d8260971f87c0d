import http from "node:http";
import https from "node:https";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

// A restarted dutyd fires the rest of its slot at once, so the delay does not grow.
const RETRY_DELAY_MS = 100;

/**
 * The members of a duty event that this signer uses. docs/openapi.yaml lists all of them.
 * @typedef {object} DutyEvent
 * @property {string} id
 * @property {string} type
 * @property {string} slot
 * @property {string} status
 * @property {string} [reason]
 * @property {string} slot_start
 * @property {string} slot_end
 * @property {string} deadline
 * @property {Record<string, string>[]} [definitions]
 */

/**
 * @typedef {object} StreamOptions
 * @property {URL} url The URL of /v1/events, with its filters.
 * @property {string} token The bearer token, or "".
 * @property {number} idleTimeoutMs The longest silence. dutyd writes at least every 3 s.
 * @property {AbortSignal} signal
 */

/**
 * Calls onEvent for each duty event until signal aborts, and reconnects after any failure.
 * It sends no cursor, so each connection starts at the beginning of the slot in progress and can repeat events.
 * @param {StreamOptions} options
 * @param {(event: DutyEvent) => void} onEvent
 * @returns {Promise<void>}
 */
export async function followDutyEvents(options, onEvent) {
  let lastMessage = "";
  while (!options.signal.aborted) {
    const message = await readStream(options, onEvent).then(() => "stream ended", String);
    if (message !== lastMessage) console.error(`reconnecting to dutyd: ${message}`);
    lastMessage = message;
    await sleep(RETRY_DELAY_MS);
  }
}

/**
 * @param {StreamOptions} options
 * @param {(event: DutyEvent) => void} onEvent
 * @returns {Promise<void>}
 */
async function readStream({ url, token, idleTimeoutMs, signal }, onEvent) {
  const request = (url.protocol === "https:" ? https : http).get(url, { headers: buildHeaders(token), signal, timeout: idleTimeoutMs });
  request.on("timeout", () => request.destroy(new Error(`no data for ${idleTimeoutMs} ms`)));
  request.on("error", () => {}); // once() or the loop below throws it.
  try {
    const [response] = /** @type {[http.IncomingMessage]} */ (await once(request, "response"));
    if (response.statusCode !== 200) throw new Error(`HTTP ${response.statusCode}`);
    let eventName = "";
    for await (const line of createInterface({ input: response })) {
      if (line.startsWith("event: ")) eventName = line.slice("event: ".length);
      if (line.startsWith("data: ") && eventName === "duty") onEvent(JSON.parse(line.slice("data: ".length)));
    }
  } finally {
    request.destroy();
  }
}

/**
 * @param {string} token The bearer token, or "".
 * @returns {Record<string, string>}
 */
export function buildHeaders(token) {
  return token ? { authorization: `Bearer ${token}` } : {};
}
