package dutyset

import (
	"context"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/store/codec"
)

// droppedPosition marks a validator of a stored set that the registry lacks.
const droppedPosition = math.MaxUint32

// rowColumnCount counts the position and the four committee fields of a row.
const rowColumnCount = 5

// Encode returns the set without public keys and clusters. Sets with equal content have equal encodings.
func (s *Set) Encode() []byte {
	content, _ := s.EncodePaced(context.Background()) // Only a cancellation fails it.
	return content
}

// EncodePaced is Encode at the priority of ctx. Its cancellation fails the call, unless the set is small.
func (s *Set) EncodePaced(ctx context.Context) ([]byte, error) {
	buffer := make([]byte, 0, 256+2*len(s.members.indices)+4*s.dutyCount)
	buffer = append(codec.AppendUvarints(buffer, uint64(s.endpoint), uint64(s.Epoch), uint64(s.firstSlot)),
		s.DependentRoot[:]...)
	buffer = codec.AppendSequence(buffer, s.members.indices)
	buffer = codec.AppendUvarints(codec.AppendDeltas(buffer, s.omitted), uint64(len(s.slots)))
	var values []uint64
	for _, view := range s.slots {
		count := len(view.rows)
		values = slices.Grow(values[:0], rowColumnCount*count)[:rowColumnCount*count]
		for index, r := range view.rows {
			if err := pacing.YieldAt(ctx, index); err != nil {
				return nil, err
			}
			values[index] = uint64(r.position)
			values[count+index], values[2*count+index] = uint64(r.committeeIndex), uint64(r.committeeLength)
			values[3*count+index], values[4*count+index] = uint64(r.committeesAtSlot), uint64(r.validatorCommitteeIndex)
		}
		buffer = codec.AppendSequence(codec.AppendUvarints(buffer, uint64(view.slot)), values[:count])
		for column := 1; column < rowColumnCount; column++ {
			buffer = codec.AppendColumn(buffer, values[column*count:][:count])
		}
		for index := 0; index < len(view.rows) && s.endpoint == SyncEndpoint; index++ {
			buffer = codec.AppendDeltas(buffer, s.syncIndices[view.rows[index].position])
		}
	}
	return buffer, nil
}

// DecodeSet decodes the result of Encode, and takes the public keys from registry. It leaves out the covered
// validators that registry has not confirmed, and returns them as dropped.
func DecodeSet(content []byte, registry *Registry) (set *Set, dropped []duty.ValidatorIndex, err error) {
	d := codec.NewDecoder(content)
	set = &Set{
		endpoint: Endpoint(d.ReadUvarint()), Epoch: duty.Epoch(d.ReadUvarint()), firstSlot: duty.Slot(d.ReadUvarint()),
	}
	d.ReadBytes(set.DependentRoot[:])
	column, count := d.ReadSequence(MaxValidatorCount)
	var positions []uint32
	set.members = registry.members
	if count != len(registry.indices) || !registry.hasIndices(&column) {
		covered := make([]duty.ValidatorIndex, count)
		codec.UnpackColumn(&column, 0, covered)
		set.members, positions, dropped = registry.selectMembers(covered)
	}
	set.omitted = slices.DeleteFunc(codec.ReadDeltas[duty.ValidatorIndex](d), func(index duty.ValidatorIndex) bool {
		_, isDropped := slices.BinarySearch(dropped, index)
		return isDropped
	})
	if set.endpoint == SyncEndpoint {
		set.syncIndices = map[uint32][]duty.SyncCommitteeIndex{}
	}
	var scratch []uint32
	set.slots = codec.ReadList(d, 2, func(view *View) {
		*view = View{set: set, slot: duty.Slot(d.ReadUvarint())}
		view.rows = set.readRows(d, positions, &scratch)
		set.dutyCount += len(view.rows)
	})
	d.RequireCondition(set.endpoint < EndpointCount)
	return set, dropped, d.CheckComplete()
}

// readRows reads the rows of one slot. positions maps stored positions to those of s.members. It is nil if they are
// equal.
func (s *Set) readRows(d *codec.Decoder, positions []uint32, scratch *[]uint32) []row {
	storedCount := max(len(positions), len(s.members.indices))
	column, count := d.ReadSequence(storedCount)
	// values holds the positions, then the committee fields in the order of Encode.
	*scratch = slices.Grow((*scratch)[:0], rowColumnCount*count)
	values, retained := (*scratch)[:rowColumnCount*count], make([]row, 0, count)
	codec.UnpackColumn(&column, 0, values[:count])
	for start := 1; start < rowColumnCount; start++ {
		column = d.ReadColumn(count)
		codec.UnpackColumn(&column, 0, values[start*count:][:count])
	}
	for index, position := range values[:count] {
		r := row{
			position, uint16(values[count+index]), uint16(values[2*count+index]), uint16(values[3*count+index]),
			uint16(values[4*count+index]),
		}
		if !d.RequireCondition(int(position) < storedCount) {
			break
		} else if positions != nil {
			r.position = positions[position]
		}
		if s.endpoint == SyncEndpoint {
			s.syncIndices[r.position] = codec.ReadDeltas[duty.SyncCommitteeIndex](d)
		}
		if r.position != droppedPosition {
			retained = append(retained, r)
		}
	}
	delete(s.syncIndices, droppedPosition)
	return retained
}

// hasIndices compares the indices with a column of equal length, without a copy of it.
func (m *members) hasIndices(column *codec.Column) bool {
	var buffer [512]duty.ValidatorIndex
	for start := 0; start < len(m.indices); start += len(buffer) {
		chunk := buffer[:min(len(buffer), len(m.indices)-start)]
		codec.UnpackColumn(column, start, chunk)
		if !slices.Equal(chunk, m.indices[start:][:len(chunk)]) {
			return false
		}
	}
	return true
}

// selectMembers returns the confirmed validators among indices, the position of each index in them, and the other
// indices.
func (r *Registry) selectMembers(
	indices []duty.ValidatorIndex,
) (selected *members, positions []uint32, dropped []duty.ValidatorIndex) {
	count := min(len(indices), len(r.indices))
	selected = &members{indices: make([]duty.ValidatorIndex, 0, count), clusters: r.clusters[:0:0]}
	positions = make([]uint32, len(indices))
	position := 0
	var keys keyColumnBuilder
	for storedPosition, index := range indices {
		if position = r.seekIndex(position, index); position == len(r.indices) || r.indices[position] != index {
			positions[storedPosition], dropped = droppedPosition, append(dropped, index)
			continue
		}
		positions[storedPosition] = uint32(len(selected.indices))
		selected.indices = append(selected.indices, index)
		keys.addKey(&r.publicKeys, position)
		selected.clusters = append(selected.clusters, r.clusters[position])
	}
	selected.publicKeys = keys.buildColumn(&r.publicKeys)
	if len(selected.indices) == len(r.indices) {
		selected = r.members
	}
	return selected, positions, dropped
}
