package lowpriority

import "os"

// pollerPipe is opened by its first use, and closed by the garbage collector.
type pollerPipe struct {
	reader, writer *os.File
	buffer         [1]byte
}

// waitForPoll parks the goroutine until a processor polls the network, which costs up to 40 µs.
func (p *pollerPipe) waitForPoll() (err error) {
	if p.reader == nil {
		p.reader, p.writer, err = os.Pipe()
		if err != nil {
			return err
		}
	}
	rawReader, err := p.reader.SyscallConn()
	if err != nil {
		return err
	}
	// The callback's first call returns false although the pipe is readable, which parks this goroutine in the poller.
	isWritten := false
	if err := rawReader.Read(func(uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		_, err = p.writer.Write(p.buffer[:])
		isWritten = true
		return err != nil
	}); err != nil {
		return err
	}
	if err == nil {
		_, err = p.reader.Read(p.buffer[:])
	}
	return err
}
