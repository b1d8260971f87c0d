// Package descriptors divides the open file limit between the servers' sockets and the rest of a process.
package descriptors

import "syscall"

// reservedCount holds the store's files, the scheduler's own connections and the pipes of the work queues.
const reservedCount = 192

// ReadSocketLimit returns the number of which the servers can use 15/16 for the sockets that their clients cause. It is
// the open file limit, unless a sixteenth of that is under reservedCount.
func ReadSocketLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource or address.
	return computeSocketLimit(limit.Cur)
}

func computeSocketLimit(fileLimit uint64) uint64 {
	if fileLimit/16 >= reservedCount {
		return fileLimit
	}
	return (fileLimit - min(reservedCount, fileLimit/2)) * 16 / 15
}
