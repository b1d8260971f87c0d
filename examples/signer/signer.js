import { existsSync, readFileSync } from "node:fs";
import { rename, writeFile } from "node:fs/promises";
import { setImmediate } from "node:timers/promises";

/** @import { DutyEvent } from "./events.js" */

/** Signer performs each fired duty once, also if dutyd delivers it again or this process restarts inside its slot. */
export class Signer {
  /** @type {Set<string>} IDs of the events whose duties are running. */
  #runningIds = new Set();
  /** @type {Map<string, number>} The end of each completed event's slot, in Unix milliseconds, by event ID. */
  #completed;
  /** @type {Promise<void>} The newest write of the state file. Each starts after the previous one. */
  #lastWrite = Promise.resolve();
  /** @type {Promise<void> | undefined} The write that has not started yet, which all completions until then share. */
  #nextWrite;
  /** @type {Promise<number> | undefined} The request for dutyd's clock that is in progress. */
  #clockRequest;
  /** The timeout of the last event, which the events of its type and slot share: each costs as much as parsing an event. */
  #timeout = { name: "", signal: new AbortController().signal };
  #options;

  /**
   * @param {object} options
   * @param {string} options.statePath The file of completed events.
   * @param {number} options.maxDriftMs The bound on the error of this host's clock.
   * @param {(signal: AbortSignal) => Promise<number>} options.readLatestTime dutyd's upper bound of true time, in Unix milliseconds.
   * @param {(event: DutyEvent, signal: AbortSignal) => Promise<void>} options.performDuty Must be idempotent: a crash
   *   between its end and the write of statePath repeats it.
   */
  constructor(options) {
    this.#options = options;
    this.#completed = new Map(existsSync(options.statePath) ? JSON.parse(readFileSync(options.statePath, "utf8")) : []);
  }

  /**
   * Resolves when the event's duty has ended. Do not wait for that before handling the next event.
   * @param {DutyEvent} event
   * @returns {Promise<void>}
   */
  async handleEvent(event) {
    if (this.#runningIds.has(event.id) || this.#completed.has(event.id)) return;
    const name = `${event.type} of slot ${event.slot}`;
    const slotEnd = Date.parse(event.slot_end);
    if (event.status !== "fired") return console.error(`${name} is ${event.status} ${event.reason ?? ""}`);

    const slotDurationMs = slotEnd - Date.parse(event.slot_start);
    this.#runningIds.add(event.id);
    try {
      if (!(await this.#isBeforeDeadline(event, slotEnd, slotDurationMs))) return console.error(`${name} arrived after its deadline`);
      // The deadline bounds only the start. An operator with a slow clock can fire as late as the slot's end.
      if (this.#timeout.name !== name) this.#timeout = { name, signal: AbortSignal.timeout(2 * slotDurationMs) };
      await this.#options.performDuty(event, this.#timeout.signal);
      await this.#saveCompletion(event.id, slotEnd, slotDurationMs);
    } catch (error) {
      console.error(`${name} failed: ${error}`);
    } finally {
      this.#runningIds.delete(event.id);
    }
  }

  /**
   * The deadline field is exact on dutyd's host, and the slot's end minus maxDriftMs is safe on another. Unless both
   * are open, dutyd's clock decides while the slot can still be in progress.
   * @param {DutyEvent} event
   * @param {number} slotEnd
   * @param {number} slotDurationMs
   * @returns {Promise<boolean>}
   */
  async #isBeforeDeadline(event, slotEnd, slotDurationMs) {
    const now = Date.now();
    const { maxDriftMs } = this.#options;
    const isBeforeDeadline = now < Date.parse(event.deadline);
    if (isBeforeDeadline && now + maxDriftMs < slotEnd) return true;
    if (!isBeforeDeadline && now - maxDriftMs >= slotEnd) return false;
    const sentAt = performance.now();
    // The events of one instant share a request. Its result is dutyd's latest time minus performance.now().
    this.#clockRequest ??= this.#options
      .readLatestTime(AbortSignal.timeout(slotDurationMs))
      .then((latest) => latest - sentAt)
      .finally(() => (this.#clockRequest = undefined));
    return (await this.#clockRequest) + performance.now() < slotEnd;
  }

  /**
   * Stores the ID with all others that complete before the next write starts, because a gateway sends thousands of events
   * at one instant. The write is asynchronous, because a slow disk must not delay the next event.
   * @param {string} id
   * @param {number} slotEnd
   * @param {number} slotDurationMs
   * @returns {Promise<void>}
   */
  #saveCompletion(id, slotEnd, slotDurationMs) {
    this.#completed.set(id, slotEnd);
    const writeState = () => this.#writeState(slotEnd - slotDurationMs);
    this.#nextWrite ??= this.#lastWrite.then(writeState, writeState);
    return (this.#lastWrite = this.#nextWrite);
  }

  /**
   * @param {number} oldestSlotEnd The events of slots that have ended earlier are past their deadline, and are forgotten.
   * @returns {Promise<void>}
   */
  async #writeState(oldestSlotEnd) {
    await setImmediate(); // The rest of the socket's buffered events come first.
    this.#nextWrite = undefined;
    for (const [id, slotEnd] of this.#completed) if (slotEnd < oldestSlotEnd) this.#completed.delete(id);
    const { statePath } = this.#options;
    await writeFile(`${statePath}.new`, JSON.stringify([...this.#completed]), { flush: true });
    await rename(`${statePath}.new`, statePath);
  }
}
