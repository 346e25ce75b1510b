// Package ports keeps loopback ports for servers that bind them later, or stop and start again.
package ports

import (
	"errors"
	"math/rand/v2"
	"strconv"
)

// Ports are sought below those that systems give to outgoing connections.
const lowest, highest, tries = 12_000, 32_000, 200

// Block is some consecutive ports. Go's listeners can bind them, and connections are refused while none does.
// On Linux no other Block gets them until Close.
type Block struct {
	First    int
	releases []func() error
}

// Reserve finds n consecutive free ports.
func Reserve(n int) (b *Block, err error) {
	for range tries {
		if b, err = reserveFrom(lowest+rand.IntN(highest-lowest), n); err == nil {
			break
		}
	}
	return b, err
}

func reserveFrom(first, n int) (*Block, error) {
	b := &Block{First: first}
	for i := range n {
		release, err := hold(first + i)
		if err != nil {
			return nil, errors.Join(err, b.Close())
		}
		b.releases = append(b.releases, release)
	}
	return b, nil
}

// Address returns the address of the ith port.
func (b *Block) Address(i int) string { return address(b.First + i) }

func address(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// Close gives the ports up. It may be repeated.
func (b *Block) Close() (err error) {
	for _, release := range b.releases {
		err = errors.Join(err, release())
	}
	b.releases = nil
	return err
}
