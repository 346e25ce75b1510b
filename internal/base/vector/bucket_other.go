//go:build !amd64

package vector

func bucketKernel(*Bucket, uint64, uint64) { panic("no kernel") }
