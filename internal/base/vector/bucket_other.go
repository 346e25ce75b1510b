//go:build !amd64

package vector

func bucketKernel(*Bucket, int, int) { panic("no kernel") }
