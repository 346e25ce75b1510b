package vector

//go:noescape
func bucketKernel(h *Bucket, complete, holed uint64)
