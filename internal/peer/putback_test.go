package peer

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

func TestAProcessThatHasForgottenWhatItSentCarriesNothingMore(t *testing.T) {
	for name, forget := range map[string]func(a, b *Transport) Lane{
		"a greeting shows it": func(a, _ *Transport) Lane {
			a.trails.Clear()
			return Bulk
		},
		"a connection that still works shows it": func(a, b *Transport) Lane {
			lostMark := binary.BigEndian.AppendUint64(make([]byte, 8), 1)
			_ = b.trailTo("a").Open(a.life).TakeMark(lostMark)
			return Live
		},
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, func(t *testing.T, nw network) {
				a, b := nw.pair(t)
				if _, err := a.Call(t.Context(), "b", Live, "echo", nil); err != nil {
					t.Fatal(err)
				}
				if _, err := a.Call(t.Context(), "b", forget(a, b), "echo", nil); !errors.Is(err, ErrUnreachable) {
					t.Fatalf("a call gives %v", err)
				}
				if err := <-a.PutBack(); !errors.Is(err, ErrPutBack) {
					t.Error(err)
				}
				time.Sleep(time.Minute)
				if _, err := a.Call(t.Context(), "b", Live, "echo", nil); err == nil {
					t.Error("a later call passes")
				}
			})
		})
	}
}

// fickle is a Screen that admits everybody until it is told not to.
type fickle struct {
	Screen
	refuses atomic.Bool
}

func (*fickle) Introduce() json.RawMessage                    { return nil }
func (*fickle) Called(string, string, json.RawMessage)        {}
func (*fickle) Alternatives(string, json.RawMessage) []string { return nil }

func (s *fickle) Admit(string, json.RawMessage) error {
	if s.refuses.Load() {
		return errors.New("no longer welcome")
	}
	return nil
}

func TestScreeningAgainPartsNodesThatWereConnected(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, b := nw.pair(t)
		b.SetPeers(map[string]string{"a": addressOf(a)})
		screen := new(fickle)
		a.SetScreen(screen)
		if _, err := b.Call(t.Context(), "a", Live, "echo", nil); err != nil {
			t.Fatal(err)
		}
		screen.refuses.Store(true)
		a.ScreenAgain()
		if _, err := b.Call(t.Context(), "a", Live, "echo", nil); err == nil {
			t.Error("a connection from before still delivers")
		}
		time.Sleep(time.Second)
		if a.Refusal() == nil || b.Refusal() == nil {
			t.Errorf("the nodes say %v and %v", a.Refusal(), b.Refusal())
		}
	})
}
