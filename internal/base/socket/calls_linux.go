package socket

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mostMoved bounds a call, during which the collector cannot stop the thread.
const mostMoved = 1 << 20

// move reads or writes once.
func move(call, fd uintptr, b []byte) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(min(len(b), mostMoved)))
		if errno == 0 {
			return int(n), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// WriteAtOnce writes what the kernel takes without a wait. An error is left for the next write to find.
func WriteAtOnce(c net.Conn, b []byte) (n int) {
	Control(c, func(fd int) { n, _ = move(unix.SYS_WRITE, uintptr(fd), b) })
	return n
}

// Control calls use if the connection is an open socket.
func Control(c net.Conn, use func(fd int)) {
	tcp, ok := TCP(c)
	if !ok {
		return
	}
	raw, err := tcp.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) }) // this fails only once the connection is closed
	}
}
