package vfs

import "os"

// SyncData syncs a file that was opened elsewhere, just as a File is synced.
func SyncData(f *os.File) error { return osFile{f}.Sync() }
