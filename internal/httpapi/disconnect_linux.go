package httpapi

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// disconnectPoller reports the sockets that their peers have closed, without a reading goroutine for each. It is an
// epoll instance, which the runtime's own poller watches.
type disconnectPoller struct{ file *os.File }

func openDisconnectPoller() (*disconnectPoller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return &disconnectPoller{os.NewFile(uintptr(descriptor), "epoll")}, nil
}

// addSocket requests one report of id. Closing the socket removes it.
func (p *disconnectPoller) addSocket(socket *net.TCPConn, id uint64) error {
	event := unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: int32(id), Pad: int32(id >> 32)}
	return controlSocket(p.file, func(poller int) error {
		return controlSocket(socket, func(descriptor int) error {
			return unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, descriptor, &event)
		})
	})
}

// reportDisconnects returns after closePoller.
func (p *disconnectPoller) reportDisconnects(report func(id uint64)) {
	rawFile, err := p.file.SyscallConn()
	var events [128]unix.EpollEvent
	for err == nil {
		count := 0
		err = rawFile.Read(func(descriptor uintptr) (isDone bool) {
			count, _ = unix.EpollWait(int(descriptor), events[:], 0) // With a timeout of 0, it is never interrupted.
			return count > 0
		})
		for index := range count {
			report(uint64(uint32(events[index].Pad))<<32 | uint64(uint32(events[index].Fd)))
		}
	}
}

func (p *disconnectPoller) closePoller() { p.file.Close() }
