package duty

import (
	"cmp"
	"encoding/json"
	"errors"
)

// validatorJSON has either an index or a public key.
type validatorJSON struct {
	Index     *ValidatorIndex `json:"index,omitempty"`
	PublicKey PublicKey       `json:"pubkey,omitzero"`
	Cluster   string          `json:"cluster,omitempty"`
}

// MarshalJSON encodes the public key or the index, whichever names the validator, and the cluster.
func (v Validator) MarshalJSON() ([]byte, error) {
	if v.PublicKey.IsZero() {
		return json.Marshal(validatorJSON{Index: &v.Index, Cluster: v.Cluster})
	}
	return json.Marshal(validatorJSON{PublicKey: v.PublicKey, Cluster: v.Cluster})
}

// UnmarshalJSON decodes what MarshalJSON encodes. It refuses null, and an object with neither an index nor a non-zero
// public key, such as one with a misspelled key: the result would name validator 0.
func (v *Validator) UnmarshalJSON(data []byte) error {
	var fields validatorJSON
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	if fields.Index == nil && fields.PublicKey.IsZero() {
		return errors.New(`validator has neither "index" nor a non-zero "pubkey"`)
	}
	*v = Validator{Index: *cmp.Or(fields.Index, new(ValidatorIndex)), PublicKey: fields.PublicKey, Cluster: fields.Cluster}
	return nil
}

// MarshalJSON encodes the HTTP API's response, in which an empty list is [] and not null.
func (c ValidatorChanges) MarshalJSON() ([]byte, error) {
	fields := map[string]any{
		"added":   append([]Validator{}, c.Added...),
		"removed": append([]Validator{}, c.Removed...),
		"pending": append([]Validator{}, c.Pending...),
	}
	if len(c.RestartRequired) > 0 {
		fields["restart_required"] = c.RestartRequired
	}
	if len(c.UnlistedClusters) > 0 {
		fields["unlisted_clusters"] = c.UnlistedClusters
	}
	return json.Marshal(fields)
}
