// Package objects keeps named blobs in a folder or in S3. Names are paths with slashes.
package objects

import "context"

// Store is safe for concurrent use. Whatever a call has done shows in every later call, of any process.
type Store interface {
	// Put makes an object appear whole and durable, or not at all.
	Put(ctx context.Context, name string, data []byte) error
	// Get gives [io/fs.ErrNotExist] if there is no such object, and another [io/fs.PathError] if it is there and cannot be read.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the size of each object below a folder, by its whole name.
	List(ctx context.Context, folder string) (map[string]int64, error)
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
}
