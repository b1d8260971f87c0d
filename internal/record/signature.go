package record

import "bifrost.internal/dutyd/duty"

// Signature identifies the signed block or attestation of one duty.
type Signature struct {
	Type      duty.Type
	Slot      duty.Slot
	Validator duty.ValidatorIndex
	Digest    uint64
}

// SignatureStatus is the result of comparing a Signature with the earlier ones of its duty.
type SignatureStatus int

const (
	// SignatureUnknown means that the earlier signatures of the slot are lost.
	SignatureUnknown SignatureStatus = iota
	// SignatureFirst means that it is the first of its duty, or equals that.
	SignatureFirst
	// SignatureConflicting means that its duty has another one.
	SignatureConflicting
)
