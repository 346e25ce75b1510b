package vfs

import "golang.org/x/sys/unix"

// Born returns when one of the operating system's files was made, in Unix nanoseconds, or 0 if the system does not tell.
// A rename keeps that time, and no program can set it, so a copy of the file has a later one.
func Born(name string) int64 {
	var info unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, name, 0, unix.STATX_BTIME, &info) != nil || info.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return info.Btime.Sec*1e9 + int64(info.Btime.Nsec)
}
