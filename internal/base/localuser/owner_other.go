//go:build !linux

package localuser

import (
	"errors"
	"net/netip"
)

func ownerOf(_, _ netip.AddrPort) (int, error) { return 0, errors.ErrUnsupported }

func canTell() bool { return false }
