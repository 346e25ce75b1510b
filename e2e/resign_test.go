package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

func TestDeclarationsGoOnAfterAStopBesideAFrozenNode(t *testing.T) {
	c := e2etest.StartProcesses(t)
	frozen, stopped := c.Nodes[1], c.Nodes[2]
	once, err := client.New(client.Config{URLs: c.URLs()[:1], Patience: -1})
	must(t, err)
	defer once.Close()
	try := func(name string) error {
		_, err := once.Declare(t.Context(), client.Declaration{Machines: []client.Machine{
			{Name: name, Site: "ayr", Streams: map[string]client.Stream{"jobs": {Period: client.Minute}}},
		}})
		return err
	}
	declare := func(name string) {
		waittest.Within(t, time.Minute, name+" is declared", func() bool { return try(name) == nil })
	}
	declare("before")
	must(t, frozen.Signal(syscall.SIGSTOP))
	declare("beside")
	must(t, stopped.Stop())
	if try("alone") == nil { // by the end of which the leader's lease has run out
		t.Fatal("one node has taken a declaration")
	}
	must(t, frozen.Signal(syscall.SIGCONT))
	declare("after")
}
