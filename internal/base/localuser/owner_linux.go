package localuser

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The kernel's records for looking a socket up, as sock_diag(7) describes them. Ports are in network order.
type (
	socketID struct {
		Ports     [2][2]byte
		Addresses [2][16]byte
		Interface uint32
		Cookie    [2]uint32
	}
	lookUp struct {
		Header                         unix.NlMsghdr
		Family, Protocol, Extension, _ uint8
		States                         uint32
		ID                             socketID
	}
	found struct {
		Header       unix.NlMsghdr
		_            [4]uint8
		ID           socketID
		_            [3]uint32
		Owner, Inode uint32
	}
)

var errNoOwner = errors.New("no program has that socket")

// ownerOf returns the user of the TCP socket that has one address, and is connected to another.
func ownerOf(own, other netip.AddrPort) (int, error) {
	if find := workingFinder(); find != nil {
		return find(own, other)
	}
	return 0, errors.ErrUnsupported
}

func canTell() bool { return workingFinder() != nil }

type finder func(own, other netip.AddrPort) (owner int, _ error)

// A sandbox may forbid netlink. The tables then serve, at a cost for each socket of the machine.
var workingFinder = sync.OnceValue(func() finder { return firstWorking(askNetlink, readTables) })

// firstWorking tries each on a socket of its own, and returns nil if none finds that.
func firstWorking(finders ...finder) finder {
	l, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return finders[0] // which keeps everybody out if it does not work
	}
	defer l.Close()
	for _, find := range finders {
		if _, err := find(l.Addr().(*net.TCPAddr).AddrPort(), netip.AddrPortFrom(netip.IPv4Unspecified(), 0)); err == nil {
			return find
		}
	}
	return nil
}

func readTables(own, other netip.AddrPort) (int, error) {
	self, err := procfs.NewFS("/proc/self")
	if err != nil {
		return 0, err
	}
	is := func(end netip.AddrPort, ip net.IP, port uint64) bool {
		return port == uint64(end.Port()) && ip.Equal(end.Addr().AsSlice())
	}
	const tries = 3                                                                                         // a table that changes while it is read may skip a socket
	for _, read := range slices.Repeat([]func() (procfs.NetTCP, error){self.NetTCP, self.NetTCP6}, tries) { //nolint:staticcheck // it advises netlink
		sockets, _ := read() // a system may lack either
		for _, s := range sockets {
			if s.Inode != 0 && is(own, s.LocalAddr, s.LocalPort) && is(other, s.RemAddr, s.RemPort) {
				return int(s.UID), nil
			}
		}
	}
	return 0, errNoOwner
}

func askNetlink(own, other netip.AddrPort) (int, error) {
	request := lookUp{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: ^uint32(0)}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if request.ID.Cookie = [2]uint32{^uint32(0), ^uint32(0)}; own.Addr().Unmap().Is4() {
		request.Family = unix.AF_INET
	}
	for i, end := range [...]netip.AddrPort{own, other} {
		binary.BigEndian.PutUint16(request.ID.Ports[i][:], end.Port())
		copy(request.ID.Addresses[i][:], end.Addr().Unmap().AsSlice())
	}
	text, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return 0, err
	}
	kernel, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(kernel) }()
	if _, err := unix.Write(kernel, text); err != nil {
		return 0, err
	}
	var reply found
	text = make([]byte, 1024)
	if _, _, err = unix.Recvfrom(kernel, text, unix.MSG_DONTWAIT); err == nil { // the write has queued the reply
		_, err = binary.Decode(text, binary.NativeEndian, &reply)
	}
	// A closed socket lingers without an inode, as root's. Without a connected one, the kernel may give a listener.
	if err == nil && (reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY || reply.Inode == 0 || reply.ID.Ports != request.ID.Ports) {
		err = errNoOwner
	}
	return int(reply.Owner), err
}
