package beacon

import (
	"encoding/json"
	"errors"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
)

type head struct {
	Slot         *duty.Slot `json:"slot"`
	Block        duty.Root  `json:"block"`
	PreviousRoot *duty.Root `json:"previous_duty_dependent_root"`
	CurrentRoot  *duty.Root `json:"current_duty_dependent_root"`
}

// headV2 has the same roots as head, named after the epoch whose attesters they determine.
type headV2 struct {
	Slot         *duty.Slot `json:"slot"`
	Block        duty.Root  `json:"block"`
	PreviousRoot *duty.Root `json:"current_epoch_dependent_root"`
	CurrentRoot  *duty.Root `json:"next_epoch_dependent_root"`
}

// buildEvent accepts a zero dependent root, which means unknown. Prysm sends one throughout epoch 1.
func (h head) buildEvent() (exchange.Event, error) {
	if h.Slot == nil || h.Block.IsZero() || h.PreviousRoot == nil || h.CurrentRoot == nil {
		return exchange.Event{}, errors.New("slot, block or a dependent root is missing")
	}
	return exchange.Event{Kind: exchange.Head, Slot: *h.Slot, Block: h.Block, PreviousRoot: *h.PreviousRoot, CurrentRoot: *h.CurrentRoot}, nil
}

func parseHead(data []byte) (exchange.Event, error) {
	var fields head
	if err := json.Unmarshal(data, &fields); err != nil {
		return exchange.Event{}, err
	}
	return fields.buildEvent()
}

func parseHeadV2(data []byte) (exchange.Event, error) {
	var envelope struct{ Data headV2 }
	if err := json.Unmarshal(data, &envelope); err != nil {
		return exchange.Event{}, err
	}
	return head(envelope.Data).buildEvent()
}

func parseChainReorg(data []byte) (exchange.Event, error) {
	var reorg struct {
		Slot  *duty.Slot `json:"slot"`
		Depth *decimal   `json:"depth"`
		Block duty.Root  `json:"new_head_block"`
	}
	if err := json.Unmarshal(data, &reorg); err != nil {
		return exchange.Event{}, err
	}
	if reorg.Slot == nil || reorg.Depth == nil || reorg.Block.IsZero() {
		return exchange.Event{}, errors.New("slot, depth or new_head_block is missing")
	}
	return exchange.Event{Kind: exchange.ChainReorg, Slot: *reorg.Slot, Block: reorg.Block, Depth: uint64(*reorg.Depth)}, nil
}
