package dutyset

import (
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/codec"
)

// droppedPosition marks a validator of a stored set that the registry lacks.
const droppedPosition = math.MaxUint32

func (r *row) getCommitteeFields() [4]*uint16 {
	return [...]*uint16{&r.committeeIndex, &r.committeeLength, &r.committeesAtSlot, &r.validatorCommitteeIndex}
}

// Encode returns the set without public keys and clusters. Sets with equal content have equal encodings.
func (s *Set) Encode() []byte {
	buffer := make([]byte, 0, 256+2*len(s.members.indices)+4*s.dutyCount)
	buffer = append(codec.AppendUvarints(buffer, uint64(s.endpoint), uint64(s.Epoch), uint64(s.firstSlot)), s.DependentRoot[:]...)
	buffer = codec.AppendUvarints(codec.AppendDeltas(codec.AppendDeltas(buffer, s.members.indices), s.omitted), uint64(len(s.slots)))
	for _, view := range s.slots {
		buffer = codec.AppendUvarints(buffer, uint64(view.slot), uint64(len(view.rows)))
		for column := range len((&row{}).getCommitteeFields()) {
			buffer = codec.AppendColumn(buffer, len(view.rows), func(index int) uint64 { return uint64(*view.rows[index].getCommitteeFields()[column]) })
		}
		var previous uint32
		for _, r := range view.rows {
			buffer, previous = codec.AppendUvarints(buffer, uint64(r.position-previous)), r.position
			if s.endpoint == SyncEndpoint {
				buffer = codec.AppendDeltas(buffer, s.syncIndices[r.position])
			}
		}
	}
	return buffer
}

// DecodeSet decodes the result of Encode, and takes the public keys from registry. It leaves out the covered
// validators that registry has not confirmed, and returns them as dropped.
func DecodeSet(content []byte, registry *Registry) (set *Set, dropped []duty.ValidatorIndex, err error) {
	d := codec.NewDecoder(content)
	set = &Set{endpoint: Endpoint(d.ReadUvarint()), Epoch: duty.Epoch(d.ReadUvarint()), firstSlot: duty.Slot(d.ReadUvarint())}
	d.ReadBytes(set.DependentRoot[:])
	var positions []uint32
	set.members, positions, dropped = registry.selectMembers(codec.ReadDeltas[duty.ValidatorIndex](d))
	set.omitted = slices.DeleteFunc(codec.ReadDeltas[duty.ValidatorIndex](d), func(index duty.ValidatorIndex) bool {
		_, isDropped := slices.BinarySearch(dropped, index)
		return isDropped
	})
	if set.endpoint == SyncEndpoint {
		set.syncIndices = map[uint32][]duty.SyncCommitteeIndex{}
	}
	set.slots = codec.ReadList(d, 2, func(view *View) {
		*view = View{set: set, slot: duty.Slot(d.ReadUvarint())}
		view.rows = set.readRows(d, positions)
		set.dutyCount += len(view.rows)
	})
	d.RequireCondition(set.endpoint < EndpointCount)
	return set, dropped, d.CheckComplete()
}

// readRows reads the rows of one slot. positions maps stored positions to those of s.members. It is nil if they are equal.
func (s *Set) readRows(d *codec.Decoder, positions []uint32) []row {
	rows := make([]row, d.ReadCount(1))
	for field := range len((&row{}).getCommitteeFields()) {
		column := d.ReadColumn(len(rows))
		for index := range rows {
			*rows[index].getCommitteeFields()[field] = uint16(column.GetValue(index))
		}
	}
	storedCount, kept := uint64(max(len(positions), len(s.members.indices))), rows[:0]
	var position uint64
	for _, r := range rows {
		if position += d.ReadUvarint(); !d.RequireCondition(position < storedCount) {
			break
		}
		if r.position = uint32(position); positions != nil {
			r.position = positions[position]
		}
		if s.endpoint == SyncEndpoint {
			s.syncIndices[r.position] = codec.ReadDeltas[duty.SyncCommitteeIndex](d)
		}
		if r.position != droppedPosition {
			kept = append(kept, r)
		}
	}
	delete(s.syncIndices, droppedPosition)
	return kept
}

// selectMembers returns the confirmed validators among indices, the position of each index in them, and the other
// indices. positions is nil if indices are exactly the confirmed validators.
func (r *Registry) selectMembers(indices []duty.ValidatorIndex) (selected *members, positions []uint32, dropped []duty.ValidatorIndex) {
	if slices.Equal(indices, r.indices) {
		return r.members, nil, nil
	}
	count := min(len(indices), len(r.indices))
	selected = &members{indices: make([]duty.ValidatorIndex, 0, count), publicKeys: make([]duty.PublicKey, 0, count), clusters: r.clusters[:0:0]}
	positions = make([]uint32, len(indices))
	position := 0
	for storedPosition, index := range indices {
		if position = r.seekIndex(position, index); position == len(r.indices) || r.indices[position] != index {
			positions[storedPosition], dropped = droppedPosition, append(dropped, index)
			continue
		}
		positions[storedPosition] = uint32(len(selected.indices))
		selected.indices, selected.publicKeys = append(selected.indices, index), append(selected.publicKeys, r.publicKeys[position])
		selected.clusters = append(selected.clusters, r.clusters[position])
	}
	if len(selected.indices) == len(r.indices) {
		selected = r.members
	}
	return selected, positions, dropped
}
