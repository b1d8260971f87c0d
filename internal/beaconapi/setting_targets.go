package beaconapi

import (
	"encoding/binary"
	"slices"
)

// settingTargets holds the validators whose earlier setting of the same resource a request overrides. The zero value
// has none.
type settingTargets struct {
	// ids has the sorted validator indices, or the last 8 bytes of each public key. A collision only causes a replay.
	ids []uint64
	// isUnknown is true if the body cannot be parsed, so that it can name any validator.
	isUnknown bool
}

func (h *handler) parseSettingTargets(c *call) (targets settingTargets) {
	parsed := *c
	parsed.header = c.header.Clone() // The parsers set Content-Type.
	switch resource := c.getResource(); {
	case resource == preparationResource:
		indices, err := h.parseSettingIndices(&parsed)
		targets.isUnknown = err != nil
		for _, index := range indices {
			targets.ids = append(targets.ids, uint64(index))
		}
	case scopeRules[resource] == ruleOwnKeys:
		keys, err := h.parseSettingKeys(&parsed)
		targets.isUnknown = err != nil
		for _, key := range keys {
			targets.ids = append(targets.ids, binary.LittleEndian.Uint64(key[len(key)-8:]))
		}
	default: // Subscriptions accumulate, and only the first proposer preference of a validator and slot is valid.
	}
	h.runLongTask(c.origin, len(c.body), func() { slices.Sort(targets.ids) })
	return targets
}

func (t settingTargets) isEmpty() bool { return len(t.ids) == 0 && !t.isUnknown }

// overlaps reports whether t and other can have a validator in common.
func (t settingTargets) overlaps(other settingTargets) bool {
	return t.isUnknown || other.isUnknown || slices.ContainsFunc(t.ids, func(id uint64) bool {
		_, found := slices.BinarySearch(other.ids, id)
		return found
	})
}
