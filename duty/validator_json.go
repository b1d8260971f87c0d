package duty

import (
	"encoding/json"
)

// validatorJSON has either an index or a public key.
type validatorJSON struct {
	Index     *ValidatorIndex `json:"index,omitempty"`
	PublicKey *PublicKey      `json:"pubkey,omitempty"`
	Cluster   string          `json:"cluster,omitempty"`
}

// MarshalJSON encodes the public key or the index, whichever names the validator, and the cluster.
func (v Validator) MarshalJSON() ([]byte, error) {
	if v.PublicKey.IsZero() {
		return json.Marshal(validatorJSON{Index: &v.Index, Cluster: v.Cluster})
	}
	return json.Marshal(validatorJSON{PublicKey: &v.PublicKey, Cluster: v.Cluster})
}

// UnmarshalJSON decodes what MarshalJSON encodes.
func (v *Validator) UnmarshalJSON(data []byte) error {
	fields := validatorJSON{Index: &v.Index, PublicKey: &v.PublicKey}
	err := json.Unmarshal(data, &fields)
	v.Cluster = fields.Cluster
	return err
}

// MarshalJSON encodes the HTTP API's response, in which an empty list is [] and not null.
func (c ValidatorChanges) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string][]Validator{
		"added":   append([]Validator{}, c.Added...),
		"removed": append([]Validator{}, c.Removed...),
		"pending": append([]Validator{}, c.Pending...),
	})
}
