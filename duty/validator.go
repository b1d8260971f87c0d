package duty

import "strconv"

// Validator names one managed validator: by PublicKey if that is set, otherwise by Index. The zero value
// therefore names validator 0.
type Validator struct {
	Index     ValidatorIndex
	PublicKey PublicKey
	// Cluster is optional. Queries, subscriptions and records can be filtered by it.
	Cluster string
}

// String returns the public key or the index, whichever names the validator.
func (v Validator) String() string {
	if v.PublicKey.IsZero() {
		return strconv.FormatUint(uint64(v.Index), 10)
	}
	return v.PublicKey.String()
}

// ValidatorChanges is the difference between two validator lists.
type ValidatorChanges struct {
	Added, Removed []Validator
	// Pending holds the validators of the new list that the chain has not confirmed or scheduled for activation.
	Pending []Validator
	// RestartRequired names the changed settings that a daemon's reload has not applied. The library leaves it empty.
	RestartRequired []string `json:"restart_required"`
	// UnlistedClusters names the clusters that a daemon's tokens have, but none of its validators. The library leaves
	// it empty.
	UnlistedClusters []string `json:"unlisted_clusters"`
}
