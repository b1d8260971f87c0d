//go:build !linux

package httpapi

import "errors"

func isClosedByPeer(int) bool { return false }

func acceptDescriptor(int) (int, error) { return 0, errors.ErrUnsupported }
