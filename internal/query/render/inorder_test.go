package render

import (
	"strings"
	"testing"
)

func TestAPanicInAPieceReachesWhoeverWritesTheReply(t *testing.T) {
	defer func() {
		if cause, _ := recover().(string); !strings.Contains(cause, "a bug") {
			t.Errorf("got %q, want the piece's panic", cause)
		}
	}()
	for piece := range InOrder(20, func(b []byte, i int) []byte {
		if i == 9 {
			panic("a bug")
		}
		return append(b, byte(i))
	}) {
		if piece[0] >= 9 {
			t.Errorf("piece %d was written", piece[0])
		}
	}
}
