//go:build !linux

package marker

import "errors"

func (Folder) take(string, string, int) (*Marker, string, error) {
	return nil, "", errors.New("markers need Linux")
}

// Sweep has nothing to remove.
func (Folder) Sweep() {}
