package e2e

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

// greetAsSecondNode tells the first node which stamps the second has had from its processes, and returns the name of the
// process that answers, or "".
func greetAsSecondNode(c receipted, had map[string][]byte) string {
	const magic = "lacuna-peer/3\n"
	first := c.Config(0)
	socket, err := c.Config(1).Dial(c.Context(), first.Name, first.Peers[first.Name])
	if err != nil {
		return ""
	}
	defer socket.Close()
	greeting, _ := json.Marshal(map[string]any{"from": c.Config(1).Name, "to": first.Name, "purpose": "identify", "had": had})
	_, _ = (&net.Buffers{binary.BigEndian.AppendUint16([]byte(magic), uint16(len(greeting))), greeting}).WriteTo(socket)
	var reply struct{ Life string }
	if text, _ := io.ReadAll(socket); len(text) > len(magic)+2 {
		_ = json.Unmarshal(text[len(magic)+2:], &reply)
	}
	return reply.Life
}

func TestANodeThatWasPutBackStartsAgainByItself(t *testing.T) {
	t.Parallel()
	c := startReceipted(t)
	c.write(0, "")
	c.Stop(0)
	ctx, stop := context.WithCancelCause(t.Context())
	ended := make(chan error)
	go func() { ended <- node.Serve(ctx, *c.Config(0)) }()
	var before string
	waittest.Eventually(t, "the node listens", func() bool { // until then, the test's port closes each connection
		before = greetAsSecondNode(c, nil)
		return before != ""
	})
	c.mustAnswer(1)

	greetAsSecondNode(c, map[string][]byte{before: binary.BigEndian.AppendUint64(nil, 1<<62)})
	waittest.Eventually(t, "the node has started again", func() bool {
		life := greetAsSecondNode(c, nil)
		return life != "" && life != before
	})
	c.mustAnswer(1)
	stop(node.ErrAbrupt)
	must(t, <-ended)
}
