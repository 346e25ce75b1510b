package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

// counted counts its writes, and fails those after some.
type counted struct {
	bytes.Buffer
	writes, most int
}

func (c *counted) Write(b []byte) (int, error) {
	c.writes++
	if c.writes > c.most {
		return 0, io.ErrClosedPipe
	}
	return c.Buffer.Write(b)
}

func TestGatheredWritesAreFewAndInOrder(t *testing.T) {
	text := make([]byte, 3*gathered+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text)
	for part, writes := range map[int]int{gathered / 8: 4, gathered + 1: 4, len(text): 1} {
		to := &counted{most: 100}
		g := Gatherer{To: to}
		err := g.Gather(func() (err error) {
			for some := range slices.Chunk(text, part) {
				_, failure := g.Write(some)
				err = errors.Join(err, failure)
			}
			return err
		})
		if err != nil || !bytes.Equal(to.Bytes(), text) || to.writes != writes {
			t.Errorf("in parts of %d, %d bytes came in %d writes: %v", part, to.Len(), to.writes, err)
		}
		_, err = g.Write([]byte("x"))
		if err != nil || to.Len() != len(text)+1 {
			t.Errorf("a later write was held: %v", err)
		}
	}
}

func TestNothingFollowsGatheredBytesThatWereLost(t *testing.T) {
	to := &counted{}
	g := Gatherer{To: to}
	lost := g.Gather(func() error {
		_, err := g.Write([]byte("first"))
		return err
	})
	to.most = 100
	_, later := g.Write([]byte("second"))
	if lost == nil || later == nil || to.Len() > 0 {
		t.Errorf("the writes gave %v and %v, and sent %q", lost, later, to.Bytes())
	}
}
