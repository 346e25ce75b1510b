package peer

import (
	"encoding/binary"
	"errors"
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
