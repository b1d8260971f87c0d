import { getClient } from "@lodestar/api";
import { chainConfigFromJson, createBeaconConfig, createChainForkConfig } from "@lodestar/config";
import * as params from "@lodestar/params";
import { computeEpochAtSlot, computeSigningRoot, interopSecretKey } from "@lodestar/state-transition";
import * as types from "@lodestar/types";
import { fromHex } from "@lodestar/utils";

const { ssz } = types;

/** @typedef {Record<string, string>} Definition */
/** @typedef {(slot: number, definition: Definition, dependentRoot: string) => Promise<void>} Publisher */
/** @typedef {import("../../examples/signer/events.js").DutyEvent} DutyEvent */
/** @typedef {DutyEvent & { definitions: Definition[], dependent_root: string, notice?: string }} Share */

/**
 * Returns a function that prepares the duty of a share with one definition. Its result signs the duty with the interop
 * key, and publishes it to a Fulu or Gloas node.
 * @param {string} baseUrl
 * @returns {Promise<(event: Share) => () => Promise<void>>}
 */
export async function connectValidatorClient(baseUrl) {
  const specClient = getClient({ baseUrl }, { config: createChainForkConfig({}) });
  const [spec, genesis] = await Promise.all([specClient.config.getSpec(), specClient.beacon.getGenesis()]);
  const config = createBeaconConfig(chainConfigFromJson(spec.value()), genesis.value().genesisValidatorsRoot);
  const api = getClient({ baseUrl }, { config });
  /** @type {Map<string, Uint8Array>} The root of the attestation data, by slot and committee index. */
  const dataRoots = new Map();

  /**
   * @template Value
   * @param {Definition} definition
   * @param {number} slot
   * @param {Uint8Array} domainType
   * @param {import("@chainsafe/ssz").Type<Value>} type
   * @param {Value} value
   * @returns {Uint8Array}
   */
  function signValue(definition, slot, domainType, type, value) {
    const signingRoot = computeSigningRoot(type, value, config.getDomain(slot, domainType));
    return interopSecretKey(Number(definition.validator_index)).sign(signingRoot).toBytes();
  }

  /**
   * @param {number} slot
   * @param {Definition} definition
   * @param {{ block: types.BeaconBlock }} contents Before Gloas, it also has the blobs.
   * @returns {Promise<void>}
   */
  async function publishBlock(slot, definition, { block, ...blobs }) {
    const type = config.getForkTypes(slot).BeaconBlock;
    const signature = signValue(definition, slot, params.DOMAIN_BEACON_PROPOSER, type, block);
    const signedBlock = { message: block, signature };
    const signedBlockContents = /** @type {types.SignedBlockContents} */ ({ ...blobs, signedBlock });
    (await api.beacon.publishBlockV2({ signedBlockContents })).assertOk();
  }

  /**
   * @param {number} slot
   * @param {Definition} definition
   * @returns {Promise<() => Promise<void>>} A function that publishes the block.
   */
  async function produceBlock(slot, definition) {
    const randaoReveal = signValue(definition, slot, params.DOMAIN_RANDAO, ssz.Epoch, computeEpochAtSlot(slot));
    if (!params.isForkPostGloas(config.getForkName(slot))) {
      const response = await api.validator.produceBlockV3({ slot, randaoReveal });
      return () => publishBlock(slot, definition, /** @type {types.BlockContents} */ (response.value()));
    }
    // From Gloas, the proposer builds the payload itself and publishes it after the block.
    const builderConfig = { minBid: 0n, builderBoostFactor: 0n, builders: [] };
    const response = await api.validator.produceBlockV4({ slot, randaoReveal, includePayload: true, builderConfig });
    const contents = /** @type {types.BlockContents<params.ForkName.gloas>} */ (response.value());
    const { block, executionPayloadEnvelope: message, kzgProofs, blobs } = contents;
    const type = ssz.gloas.ExecutionPayloadEnvelope;
    return async () => {
      await publishBlock(slot, definition, { block });
      const signature = signValue(definition, slot, params.DOMAIN_BEACON_BUILDER, type, message);
      const signedEnvelopeOrContents = { signedExecutionPayloadEnvelope: { message, signature }, kzgProofs, blobs };
      (await api.beacon.publishExecutionPayloadEnvelope({ signedEnvelopeOrContents })).assertOk();
    };
  }

  /** @type {Publisher} */
  async function publishAttestation(slot, definition) {
    const committeeIndex = Number(definition.committee_index);
    const data = (await api.validator.produceAttestationData({ committeeIndex, slot })).value();
    dataRoots.set(`${slot}/${committeeIndex}`, ssz.phase0.AttestationData.hashTreeRoot(data));
    const signature = signValue(definition, slot, params.DOMAIN_BEACON_ATTESTER, ssz.phase0.AttestationData, data);
    const attestation = { committeeIndex, attesterIndex: Number(definition.validator_index), data, signature };
    (await api.beacon.submitPoolAttestationsV2({ signedAttestations: [attestation] })).assertOk();
  }

  /**
   * In a committee of under 32 validators, every member is selected. One aggregate per committee is enough.
   * @type {Publisher}
   */
  async function publishAggregate(slot, definition) {
    const committeeIndex = Number(definition.committee_index);
    const attestationDataRoot = dataRoots.get(`${slot}/${committeeIndex}`);
    if (!attestationDataRoot || definition.validator_committee_index !== "0") return;
    const response = await api.validator.getAggregatedAttestationV2({ attestationDataRoot, slot, committeeIndex });
    const message = {
      aggregatorIndex: Number(definition.validator_index),
      aggregate: response.value(),
      selectionProof: signValue(definition, slot, params.DOMAIN_SELECTION_PROOF, ssz.Slot, slot),
    };
    const type = config.getForkTypes(slot).AggregateAndProof;
    const signature = signValue(definition, slot, params.DOMAIN_AGGREGATE_AND_PROOF, type, message);
    const signedAggregateAndProofs = [{ message, signature }];
    (await api.validator.publishAggregateAndProofsV2({ signedAggregateAndProofs })).assertOk();
  }

  /** @type {Publisher} */
  async function publishPreferences(slot, definition, dependentRoot) {
    const type = ssz.gloas.ProposerPreferences;
    const message = {
      dependentRoot: fromHex(dependentRoot),
      proposalSlot: slot,
      validatorIndex: Number(definition.validator_index),
      feeRecipient: new Uint8Array(20),
      targetGasLimit: 30_000_000n,
    };
    const signature = signValue(definition, slot, params.DOMAIN_PROPOSER_PREFERENCES, type, message);
    (await api.validator.submitProposerPreferences({ signedProposerPreferences: [{ message, signature }] })).assertOk();
  }

  /** @type {Record<string, Publisher>} */
  const publishers = {
    attester: publishAttestation,
    aggregator: publishAggregate,
    proposer_preferences: publishPreferences,
  };
  return ({ notice, type, slot, definitions: [definition], dependent_root: root }) => {
    const kind = notice ?? type;
    if (kind === "proposer") {
      // Production takes 500 ms, so it starts at the first share, as at the leader of a consensus round.
      const production = produceBlock(Number(slot), definition);
      production.catch(() => {}); // The publication throws it.
      return async () => (await production)();
    }
    return () => publishers[kind](Number(slot), definition, root);
  };
}
