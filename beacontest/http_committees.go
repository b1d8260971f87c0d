package beacontest

import (
	"fmt"
	"net/http"

	"bifrost.internal/dutyd/duty"
)

// parseCommitteesRequest serves the committees of the parameter epoch, with the faults of the attester endpoint.
func (n *Node) parseCommitteesRequest(r *http.Request) (int, encodeFunc, error) {
	if r.URL.Query().Has("slot") {
		return newObjectParser(buildCommitteesBody)(r)
	}
	request := &dutyRequest{endpoint: EndpointAttester, indices: []duty.ValidatorIndex{0}}
	err := request.epoch.UnmarshalText([]byte(r.URL.Query().Get("epoch")))
	const indicesPerRow = 26 // By their size.
	return int(n.GetChain().config.ValidatorCount / indicesPerRow), func(e *encoder, s nodeState) error {
		if _, err := s.getDependentRoot(request); err != nil {
			return err
		}
		root := s.chain.GetDependentRoot(duty.Attester, request.epoch, s.head)
		fmt.Fprintf(e, `"execution_optimistic":%t,"finalized":false,"data":[`, s.hasEffect(setsOptimistic))
		defer fmt.Fprint(e, "]")
		return s.chain.GetDuties(duty.Attester, request.epoch, root).encodeCommittees(e)
	}, err
}

// encodeCommittees writes the committees that GetCommittee describes. An inactive validator keeps its position there,
// so an index beyond the registry replaces it.
func (d Duties) encodeCommittees(e *encoder) error {
	slotCount, committeeCount := d.chain.config.SlotsPerEpoch, d.getCommitteeCount()
	var row []byte
	for number := range slotCount * committeeCount {
		slotIndex, committeeIndex := number/committeeCount, number%committeeCount
		row = appendUint(append(row[:0], e.separator...), `{"index":"`, committeeIndex)
		row = append(appendUint(row, `","slot":"`, uint64(d.chain.GetFirstSlot(d.epoch))+slotIndex), `","validators":[`...)
		prefix := `"`
		for position := committeeIndex*slotCount +
			slotIndex; position < d.positionCount; position += committeeCount * slotCount {
			index := d.shuffling.getIndex(position)
			if !d.chain.IsActive(duty.ValidatorIndex(index), d.activeEpoch) {
				index += d.positionCount
			}
			row = append(appendUint(row, prefix, index), '"')
			prefix = `,"`
		}
		if err := e.writeRow(append(row, "]}"...)); err != nil {
			return err
		}
	}
	return nil
}
