// One operator's signer. It follows the obligations in docs/signers.md, which also shows how to run it.
import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { buildHeaders, followDutyEvents } from "./events.js";
import { Signer } from "./signer.js";

const USAGE = `Usage: node main.js [flags]

  --url URL               dutyd's HTTP API (default http://127.0.0.1:3700)
  --auth-token-file FILE  the file with the bearer token, if dutyd needs one
  --types TYPE,...        the duty types to perform (default: all)
  --state-file FILE       the file with the IDs of completed duties (default signer-state.json)
  --combiner-url URL      the server to which each duty is posted; without it, the duty is only printed
  -h, --help              prints this text`;

/** Exits with status 0 after --help, and with status 2 for an invalid command line. */
function parseFlags() {
  try {
    const { values } = parseArgs({
      options: {
        url: { type: "string", default: "http://127.0.0.1:3700" },
        "auth-token-file": { type: "string" },
        types: { type: "string" },
        "state-file": { type: "string", default: "signer-state.json" },
        "combiner-url": { type: "string" },
        help: { type: "boolean", short: "h" },
      },
    });
    if (!values.help) return values;
    console.log(USAGE);
    process.exit(0);
  } catch (error) {
    console.error(`${/** @type {Error} */ (error).message}\n\n${USAGE}`);
    process.exit(2);
  }
}

const flags = parseFlags();

/** @type {string[]} The lines that share the next write to stdout, which blocks. */
const pendingLines = [];

/**
 * Stands for consensus and partial signatures: it posts the event to a combiner, which responds once three operators
 * have posted it. Without --combiner-url it only prints the duty.
 * @param {import("./events.js").DutyEvent} event
 * @param {AbortSignal} signal
 * @returns {Promise<void>}
 */
async function performDuty(event, signal) {
  if (flags["combiner-url"]) {
    const response = await fetch(flags["combiner-url"], { method: "POST", body: JSON.stringify(event), signal });
    const body = await response.text();
    if (!response.ok) throw new Error(`combiner: HTTP ${response.status}: ${body}`);
  }
  const line = `performed ${event.type} of slot ${event.slot} for validators ${event.definitions?.map((row) => row.validator_index)}`;
  if (pendingLines.push(line) === 1) setImmediate(() => console.log(pendingLines.splice(0).join("\n")));
}

const baseUrl = flags.url.replace(/\/+$/, "");
const token = flags["auth-token-file"] ? readFileSync(flags["auth-token-file"], "utf8").trim() : "";

/**
 * @param {AbortSignal} signal
 * @returns {Promise<number>} dutyd's upper bound of true time, in Unix milliseconds.
 */
async function readLatestTime(signal) {
  const response = await fetch(`${baseUrl}/v1/status`, { headers: buildHeaders(token), signal });
  if (!response.ok) throw new Error(`status: HTTP ${response.status}`);
  const { clock } = /** @type {{clock: {confirmed: boolean, latest: string}}} */ (await response.json());
  return clock.confirmed ? Date.parse(clock.latest) : Infinity;
}

const signer = new Signer({ statePath: flags["state-file"], maxDriftMs: 500, readLatestTime, performDuty });
const url = new URL(`${baseUrl}/v1/events?subscriber=signer`);
if (flags.types) url.searchParams.set("types", flags.types);
await followDutyEvents({ url, token, idleTimeoutMs: 10_000, signal: new AbortController().signal }, (event) => void signer.handleEvent(event));
