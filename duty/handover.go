package duty

import (
	"context"
	"errors"
)

// HandoverNode is either side of a move of validators between running nodes. The caller gets a ticket from the new
// node, has it check the validators, has the old one release them for the ticket, and passes the receipt to the new
// one. Nodes never call each other. Each call can be repeated. A scheduler and the HTTP client implement it.
type HandoverNode interface {
	// IssueHandoverTicket returns the unused ticket of key, which names the move, or a new one. A restart invalidates
	// it.
	IssueHandoverTicket(ctx context.Context, key string) (HandoverTicket, error)
	// CheckAcceptance does the work of AcceptValidators for the Ticket and the Validators of draft, but adds none.
	// It returns an error if the node would refuse them, or would fire fewer of their duties than the old node.
	// A DependentRoot that is not zero is the attester root that an upstream must have for the epoch of FirstSlot.
	CheckAcceptance(ctx context.Context, draft HandoverReceipt) error
	// ReleaseValidators stops firing the selected validators after a slot's last duty, and returns once that is stored.
	// The node's list must no longer name them. For one epoch's duration, a repeated call with the same ticket and
	// selection returns a receipt that starts later.
	ReleaseValidators(ctx context.Context, request ReleaseRequest) (HandoverReceipt, error)
	// AcceptValidators adds the receipt's validators without the fence of an addition, and uses up its ticket. They
	// stay in use until a reload or a start reads a list that lacks them. A repeated call changes nothing.
	AcceptValidators(ctx context.Context, receipt HandoverReceipt) (HandoverAcceptance, error)
}

// ErrHandoverIncomplete is wrapped by an error of a HandoverNode that a repetition of the release can overcome.
var ErrHandoverIncomplete = errors.New("the handover is incomplete")

// HandoverTicket lets one process of a node accept one receipt.
type HandoverTicket struct {
	ID                    string `json:"id"`
	GenesisValidatorsRoot Root   `json:"genesis_validators_root"`
	GenesisUnixSeconds    int64  `json:"genesis_time,string"`
}

// Selection selects each validator of Clusters, and each of Validators whatever its cluster.
type Selection struct {
	Clusters   []string    `json:"clusters,omitempty"`
	Validators []Validator `json:"validators,omitempty"`
}

// ReleaseRequest is the argument of HandoverNode.ReleaseValidators.
type ReleaseRequest struct {
	Ticket HandoverTicket `json:"ticket"`
	Selection
	// WaitSeconds is how long the node waits for its list to stop naming the selection. Its reloads wait meanwhile.
	WaitSeconds uint32 `json:"wait_seconds,omitempty"`
}

// HandoverReceipt is the old node's answer that it has durably stopped, with the duties that are left.
type HandoverReceipt struct {
	Ticket     HandoverTicket    `json:"ticket"`
	Validators []ValidatorStatus `json:"validators"`
	// EndSlot is the first slot in which the old node has not fired. FirstSlot is the first in which the new one can,
	// and the receipt expires at its end. The duties of the slots between them are lost.
	EndSlot   Slot `json:"end_slot"`
	FirstSlot Slot `json:"first_slot"`
	// Unfenced holds the validators that can attest in the epoch of FirstSlot, but only under DependentRoot. One that
	// has attested is among them if that root assigns it an earlier slot.
	Unfenced      []ValidatorIndex `json:"unfenced"`
	DependentRoot Root             `json:"dependent_root"`
}

// HandoverAcceptance is the result of HandoverNode.AcceptValidators.
type HandoverAcceptance struct {
	// FirstSlot is that of the receipt that has used the ticket, or the end of a fence of the node that blocks it.
	FirstSlot Slot `json:"first_slot"`
	// FencedCount counts the active validators that do not attest in the rest of that slot's epoch.
	FencedCount int `json:"fenced_count"`
	// UnlistedCount counts the accepted validators that the node's list does not name yet.
	UnlistedCount int `json:"unlisted_count"`
}
