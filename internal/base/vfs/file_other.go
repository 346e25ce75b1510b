//go:build !linux

package vfs

func (osFile) Expect(_, _ int64) {}
