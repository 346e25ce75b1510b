//go:build !linux

package vfs

// Born returns 0, since other systems let a copy keep a file's time of birth.
func Born(string) int64 { return 0 }
