package scheduler

// wakeupChannel wakes one worker. Wake-ups that the worker has not received yet are coalesced.
type wakeupChannel chan struct{}

func newWakeupChannel() wakeupChannel { return make(wakeupChannel, 1) }

// wakeWorker never blocks.
func (c wakeupChannel) wakeWorker() {
	select {
	case c <- struct{}{}:
	default:
	}
}
