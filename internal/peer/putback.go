package peer

import (
	"errors"
	"fmt"
	"time"

	"github.com/lacuna-archive/lacuna/internal/peer/trail"
)

// markMethod names the message with a mark of package trail, which comes before each group of frames. A node that does not
// know the method drops the message, and repeats no stamp.
const markMethod = "@"

// ErrPutBack is wrapped by the error of [Transport.PutBack].
var ErrPutBack = trail.ErrPutBack

// PutBack delivers an error once a peer has had something from this process that the process has forgotten. The transport
// carries nothing from then on, and the node must start again as on an old disk.
func (t *Transport) PutBack() <-chan error { return t.putBack }

// Halt breaks every connection for good, without waiting. Close must still follow.
func (t *Transport) Halt() { t.stop() }

func (t *Transport) trailTo(node string) *trail.Trail {
	found, ok := t.trails.Load(node)
	if !ok {
		found, _ = t.trails.LoadOrStore(node, new(trail.Trail))
	}
	return found.(*trail.Trail)
}

// checkPast checks the stamps in a greeting, before its connection carries anything.
func (t *Transport) checkPast(theirs hello) error {
	stamps := theirs.Had[t.life]
	if len(stamps) == 0 {
		return nil
	}
	return t.stopIfPutBack(theirs.From, t.trailTo(theirs.From).Check(stamps))
}

// stopIfPutBack acts on the result of checking a peer's stamps, and passes the result on.
func (t *Transport) stopIfPutBack(witness string, err error) error {
	if errors.Is(err, ErrPutBack) {
		t.Halt()
		select {
		case t.putBack <- fmt.Errorf("%w: node %s has had messages that it has forgotten", err, witness):
		default:
		}
	}
	return err
}

// writeMark is for whoever has the turn to write.
func (c *conn) writeMark() {
	c.mark = c.track.AppendMark(c.mark[:0], time.Since(c.t.began))
	writePiece(c.out, frame{kind: kindMessage, method: markMethod, payload: c.mark}, 0, len(c.mark))
}
