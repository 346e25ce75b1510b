//go:build !linux

package bench

import "errors"

func evict(string) error { return errors.New("emptying a node's file cache needs Linux") }
