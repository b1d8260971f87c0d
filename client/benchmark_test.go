package client

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
)

// BenchmarkReadEvents decodes 3,750 attestations, in one event as from a node and in 3,750 as from a gateway.
func BenchmarkReadEvents(b *testing.B) {
	const dutyCount = 3750
	for _, rowCount := range []int{dutyCount, 1} {
		var stream []byte
		now := time.Now()
		event := duty.Event{Kind: duty.DutyEvent, Type: duty.Attester, Status: duty.Fired, Slot: 12_000_000}
		event.SlotStart, event.SlotEnd, event.Deadline, event.DueAt, event.FiredAt = now, now, now, now, now
		for index := range duty.ValidatorIndex(dutyCount) {
			event.Validators = append(event.Validators, 1_000_000+index)
			event.Definitions = append(event.Definitions,
				duty.Definition{ValidatorIndex: 1_000_000 + index, Slot: event.Slot, CommitteeLength: 480})
			if len(event.Validators) == rowCount {
				event.ID = duty.EventID{Slot: event.Slot, Incarnation: 1_000_001 + uint64(index), Sequence: 2}
				stream = fmt.Appendf(stream, "id: %s\nevent: duty\ndata: %s\n\n", event.ID, event.AppendJSON(nil))
				event.Validators, event.Definitions = nil, nil
			}
		}
		b.Run(fmt.Sprint("rows=", rowCount), func(b *testing.B) {
			source := bytes.NewReader(nil)
			reader, events := newEventReader(source), []duty.Event{}
			for b.Loop() {
				source.Reset(stream)
				for count := 0; count < dutyCount; count += len(events) * rowCount {
					var err error
					if events, err = reader.readEvents(events[:0]); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
