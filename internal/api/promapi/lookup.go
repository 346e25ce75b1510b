package promapi

import (
	"errors"
	"net/http"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// lookUp is the work on a list of labels, series or metrics. It begins on the node's own inventory, since a question to the replicas
// shows as well as a refresh does whether that has all that was declared before the request.
type lookUp struct {
	*server
	snapshot *inventory.Snapshot
	// isCurrent tells that the snapshot is known to have all that.
	isCurrent bool
}

var errNewerInventory = errors.New("the look-up must begin again, on a newer inventory")

func (s *server) lookingUp(answer func(*lookUp, *http.Request) (reply, error)) endpoint {
	return func(r *http.Request) (reply, error) {
		l := &lookUp{server: s, snapshot: s.Inventory.Current()}
		got, err := answer(l, r)
		if errors.Is(err, errNewerInventory) {
			return answer(l, r)
		}
		return got, err
	}
}

// confirm must succeed before a look-up ends, and should come before its heavy work.
func (s *lookUp) confirm(r *http.Request) error {
	if s.isCurrent {
		return nil
	}
	fresh, err := s.Inventory.Refresh(r.Context())
	if err != nil {
		return err
	}
	isSame := fresh.Revision == s.snapshot.Revision
	s.snapshot, s.isCurrent = fresh, true
	if !isSame {
		return errNewerInventory
	}
	return nil
}
