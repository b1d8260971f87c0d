import { BitArray } from "@chainsafe/ssz";
import { ApiError, getClient } from "@lodestar/api";
import { chainConfigFromJson, createIBeaconConfig, createIChainForkConfig } from "@lodestar/config";
import * as params from "@lodestar/params";
import { computeEpochAtSlot, computeSigningRoot, interopSecretKey } from "@lodestar/state-transition";
import { ssz } from "@lodestar/types";

/** @typedef {(slot: number, definition: Record<string, string>) => Promise<void>} Publisher */

/**
 * @template Body
 * @param {Promise<{ ok: true, response: Body } | { ok: false, error: { code: number, message?: string } }>} request
 * @returns {Promise<Body>}
 */
async function readBody(request) {
  const result = await request;
  if (!result.ok) throw new ApiError(result.error.message ?? "", result.error.code, "");
  return result.response;
}

/**
 * Returns a function that signs an event's duties with the interop keys and publishes them to an Altair node.
 * @param {string} baseUrl
 * @returns {Promise<(event: import("../../examples/signer/events.js").DutyEvent) => Promise<void>>}
 */
export async function connectValidatorClient(baseUrl) {
  const specClient = getClient({ baseUrl }, { config: createIChainForkConfig({}) });
  const [spec, genesis] = await Promise.all([readBody(specClient.config.getSpec()), readBody(specClient.beacon.getGenesis())]);
  const config = createIBeaconConfig(chainConfigFromJson(spec.data), genesis.data.genesisValidatorsRoot);
  const api = getClient({ baseUrl }, { config });
  /** @type {Map<string, Uint8Array>} The root of the attestation data, by slot and committee index. */
  const dataRoots = new Map();

  /**
   * @template Value
   * @param {Record<string, string>} definition
   * @param {number} slot
   * @param {Uint8Array} domainType
   * @param {import("@chainsafe/ssz").Type<Value>} type
   * @param {Value} value
   * @returns {Uint8Array}
   */
  function signValue(definition, slot, domainType, type, value) {
    return interopSecretKey(Number(definition.validator_index)).sign(computeSigningRoot(type, value, config.getDomain(slot, domainType))).toBytes();
  }

  /** @type {Publisher} */
  async function publishBlock(slot, definition) {
    const randaoReveal = signValue(definition, slot, params.DOMAIN_RANDAO, ssz.Epoch, computeEpochAtSlot(slot));
    const { data: message } = await readBody(api.validator.produceBlockV2(slot, randaoReveal, ""));
    const signature = signValue(definition, slot, params.DOMAIN_BEACON_PROPOSER, config.getForkTypes(slot).BeaconBlock, message);
    await readBody(api.beacon.publishBlock({ message, signature }));
  }

  /** @type {Publisher} */
  async function publishAttestation(slot, definition) {
    const { data } = await readBody(api.validator.produceAttestationData(Number(definition.committee_index), slot));
    dataRoots.set(`${slot}/${definition.committee_index}`, ssz.phase0.AttestationData.hashTreeRoot(data));
    const aggregationBits = BitArray.fromSingleBit(Number(definition.committee_length), Number(definition.validator_committee_index));
    const signature = signValue(definition, slot, params.DOMAIN_BEACON_ATTESTER, ssz.phase0.AttestationData, data);
    await readBody(api.beacon.submitPoolAttestations([{ aggregationBits, data, signature }]));
  }

  /**
   * In a committee of under 32 validators, every member is selected. One aggregate per committee is enough.
   * @type {Publisher}
   */
  async function publishAggregate(slot, definition) {
    const dataRoot = dataRoots.get(`${slot}/${definition.committee_index}`);
    if (!dataRoot || definition.validator_committee_index !== "0") return;
    const message = {
      aggregatorIndex: Number(definition.validator_index),
      aggregate: (await readBody(api.validator.getAggregatedAttestation(dataRoot, slot))).data,
      selectionProof: signValue(definition, slot, params.DOMAIN_SELECTION_PROOF, ssz.Slot, slot),
    };
    const signature = signValue(definition, slot, params.DOMAIN_AGGREGATE_AND_PROOF, ssz.phase0.AggregateAndProof, message);
    await readBody(api.validator.publishAggregateAndProofs([{ message, signature }]));
  }

  /** @type {Record<string, Publisher>} */
  const publishers = { proposer: publishBlock, attester: publishAttestation, aggregator: publishAggregate };
  return async ({ type, slot, definitions = [] }) => {
    await Promise.all(definitions.map((definition) => publishers[type](Number(slot), definition)));
  };
}
