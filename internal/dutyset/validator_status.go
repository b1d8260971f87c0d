package dutyset

import (
	"iter"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
)

// ListValidators iterates over the managed validators with their state in epoch: the confirmed ones in increasing
// index, then the others. It selects the validators of clusters.
func (r *Registry) ListValidators(epoch duty.Epoch, clusters *clusterset.Set) iter.Seq[duty.ValidatorStatus] {
	return func(yield func(duty.ValidatorStatus) bool) {
		for position, cluster := range r.clusters {
			if !clusters.HasKey(cluster) {
				continue
			}
			lifetime := r.lifetimes[position]
			if !yield(duty.ValidatorStatus{
				Index: new(r.indices[position]), PublicKey: *r.publicKeys.At(position), Cluster: r.clusterNames.getID(cluster),
				State:           lifetime.getState(epoch),
				ActivationEpoch: omitFarFuture(lifetime.activationEpoch), ExitEpoch: omitFarFuture(lifetime.exitEpoch),
			}) {
				return
			}
		}
		for _, entry := range r.unconfirmed {
			if !clusters.HasKey(entry.cluster) {
				continue
			}
			status := duty.ValidatorStatus{
				PublicKey: entry.publicKey, Cluster: r.clusterNames.getID(entry.cluster), State: duty.ValidatorUnknown,
			}
			if entry.publicKey.IsZero() {
				status.Index = new(entry.index)
			}
			if !yield(status) {
				return
			}
		}
	}
}

func (l lifetime) getState(epoch duty.Epoch) duty.ValidatorState {
	switch {
	case l.containsEpoch(epoch):
		return duty.ValidatorActive
	case epoch < l.activationEpoch:
		return duty.ValidatorPending
	default:
		return duty.ValidatorExited
	}
}

func omitFarFuture(epoch duty.Epoch) *duty.Epoch {
	if epoch == duty.FarFutureEpoch {
		return nil
	}
	return new(epoch)
}
