package duty

// ValidatorState is a managed validator's state on the chain.
type ValidatorState string

// The states of a validator.
const (
	ValidatorActive  ValidatorState = "active"
	ValidatorPending ValidatorState = "pending" // The chain knows it, and its activation epoch has not come.
	ValidatorExited  ValidatorState = "exited"
	ValidatorUnknown ValidatorState = "unknown" // No lookup has found it: its deposit is not processed, or its name is wrong.
)

// ValidatorStatus describes one managed validator. An unknown one has only the name by which it is listed.
type ValidatorStatus struct {
	Index     *ValidatorIndex `json:"index,omitempty"`
	PublicKey PublicKey       `json:"pubkey,omitzero"`
	Cluster   string          `json:"cluster,omitempty"`
	State     ValidatorState  `json:"state"`
	// Fenced is true while a fence blocks duties of the validator, as after its addition. It is also true for the
	// rest of an epoch in which a reorg has moved the attestation after its firing.
	Fenced bool `json:"fenced,omitempty"`
	// ActivationEpoch and ExitEpoch are nil unless a lookup has shown them scheduled.
	ActivationEpoch *Epoch `json:"activation_epoch,omitempty"`
	ExitEpoch       *Epoch `json:"exit_epoch,omitempty"`
}

// MinimalPreference is the value of the header Prefer for which /v1/validators omits the epochs, and the public key of
// a validator with an index.
const MinimalPreference = "return=minimal"

// Clone returns a copy that shares no pointer with s.
func (s *ValidatorStatus) Clone() ValidatorStatus {
	clone := *s
	clone.Index = clonePointer(s.Index)
	clone.ActivationEpoch = clonePointer(s.ActivationEpoch)
	clone.ExitEpoch = clonePointer(s.ExitEpoch)
	return clone
}

func clonePointer[T any](value *T) *T {
	if value == nil {
		return nil
	}
	return new(*value)
}
