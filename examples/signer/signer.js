import { existsSync, readFileSync } from "node:fs";
import { rename, writeFile } from "node:fs/promises";

/** @import { DutyEvent } from "./events.js" */

/** Signer performs each fired duty once, also if dutyd delivers it again or this process restarts inside its slot. */
export class Signer {
  /** @type {Set<string>} IDs of the events whose duties are running. */
  #runningIds = new Set();
  /** @type {Map<string, number>} The end of each completed event's slot, in Unix milliseconds, by event ID. */
  #completed;
  /** @type {Promise<void>} The newest write of the state file. Each starts after the previous one. */
  #lastWrite = Promise.resolve();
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
      await this.#options.performDuty(event, AbortSignal.timeout(2 * slotDurationMs));
      await this.#saveCompletion(event.id, slotEnd, slotDurationMs);
    } catch (error) {
      console.error(`${name} failed: ${error}`);
    } finally {
      this.#runningIds.delete(event.id);
    }
  }

  /**
   * The deadline field is exact on dutyd's host, and the slot's end minus maxDriftMs is safe on another. If they
   * disagree, dutyd's clock decides.
   * @param {DutyEvent} event
   * @param {number} slotEnd
   * @param {number} slotDurationMs
   * @returns {Promise<boolean>}
   */
  async #isBeforeDeadline(event, slotEnd, slotDurationMs) {
    const [now, sentAt] = [Date.now(), performance.now()];
    const isOpen = now + this.#options.maxDriftMs < slotEnd;
    if (isOpen === now < Date.parse(event.deadline)) return isOpen;
    const latest = await this.#options.readLatestTime(AbortSignal.timeout(slotDurationMs));
    return latest + performance.now() - sentAt < slotEnd;
  }

  /**
   * Also forgets the events of slots before the previous one, which are past their deadline. The write is asynchronous,
   * because a slow disk must not delay the next event.
   * @param {string} id
   * @param {number} slotEnd
   * @param {number} slotDurationMs
   * @returns {Promise<void>}
   */
  #saveCompletion(id, slotEnd, slotDurationMs) {
    const recent = [...this.#completed.set(id, slotEnd)].filter(([, end]) => end >= slotEnd - slotDurationMs);
    this.#completed = new Map(recent);
    const { statePath } = this.#options;
    const writeState = async () => {
      await writeFile(`${statePath}.new`, JSON.stringify([...this.#completed]), { flush: true });
      await rename(`${statePath}.new`, statePath);
    };
    return (this.#lastWrite = this.#lastWrite.then(writeState, writeState));
  }
}
