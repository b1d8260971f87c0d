package dutyset

import (
	"hash/maphash"
	"math/bits"
)

// positionTable finds confirmed validators during one reload. It is an open-addressing hash table, which costs two
// cache misses per name. A binary search by public key costs about 30, and took longer than parsing the list.
type positionTable struct {
	members *members
	seed    maphash.Seed
	// byKey and byIndex hold positions plus 1, or 0 in an empty bucket. Each is built when it is first needed.
	byKey, byIndex []uint32
}

func newPositionTable(m *members) *positionTable {
	return &positionTable{members: m, seed: maphash.MakeSeed()}
}

func (t *positionTable) findPosition(name *validatorName) (int, bool) {
	if name.publicKey.IsZero() {
		return findInColumn(&t.byIndex, t.seed, t.members.indices, name.index)
	}
	return findInColumn(&t.byKey, t.seed, t.members.publicKeys, name.publicKey)
}

// findInColumn builds table if it is nil. The values of column are unique.
func findInColumn[T comparable](table *[]uint32, seed maphash.Seed, column []T, value T) (int, bool) {
	if len(column) == 0 {
		return 0, false
	}
	mask := uint64(1)<<bits.Len(uint(2*len(column))) - 1
	if *table == nil {
		*table = make([]uint32, mask+1)
		for position := range column {
			hash := maphash.Comparable(seed, column[position])
			for (*table)[hash&mask] != 0 {
				hash++
			}
			(*table)[hash&mask] = uint32(position + 1)
		}
	}
	for hash := maphash.Comparable(seed, value); (*table)[hash&mask] != 0; hash++ {
		if position := int((*table)[hash&mask] - 1); column[position] == value {
			return position, true
		}
	}
	return 0, false
}
