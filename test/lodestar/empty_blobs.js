// Preloaded into a beacon node. Its mock execution client puts up to three random blobs into each payload, and their
// proofs block the node's main thread for about half of a 2 s slot. This zeroes each blob and computes its proofs once.
import { DasContextJs } from "@crate-crypto/node-eth-kzg";

const { blobToKzgCommitment, computeCellsAndKzgProofs } = DasContextJs.prototype;
/** @type {ReturnType<typeof blobToKzgCommitment> | undefined} */
let commitment;
/** @type {ReturnType<typeof computeCellsAndKzgProofs> | undefined} */
let cellsAndProofs;

DasContextJs.prototype.blobToKzgCommitment = function (/** @type {Uint8Array} */ blob) {
  blob.fill(0);
  return (commitment ??= blobToKzgCommitment.call(this, blob));
};

DasContextJs.prototype.computeCellsAndKzgProofs = function (/** @type {Uint8Array} */ blob) {
  return (cellsAndProofs ??= computeCellsAndKzgProofs.call(this, blob));
};
