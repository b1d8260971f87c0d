package firing

import (
	"time"

	"bifrost.internal/dutyd/duty"
)

// GetFenceEnd returns the start of the first slot in which no fence blocks a duty of dutyType, or zero without a fence.
func (f *Firer) GetFenceEnd(dutyType duty.Type) (lastEnd time.Time) {
	for index := range f.fences {
		if end := f.getFenceEnd(&f.fences[index], dutyType); end.After(lastEnd) {
			lastEnd = end
		}
	}
	return lastEnd
}
