package client_test

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestProducerDeclaresAHoldForNewStreams(t *testing.T) {
	c := nodetest.Start(t, 3).Client()
	m := client.Machine{Name: "n1", Site: "ayr", Streams: map[string]client.Stream{"old": {Period: client.Second}}}
	if _, err := c.Declare(t.Context(), client.Declaration{Machines: []client.Machine{m}}); err != nil {
		t.Fatal(err)
	}
	m.Streams["new"], m.Streams["fine"] = client.Stream{Period: client.Second}, client.Stream{Period: 500, Hold: 2000}
	producer := c.NewProducer(client.ProducerConfig{})
	sources, err := producer.Declare(t.Context(), m)
	if err != nil {
		t.Fatal(err)
	}
	listing, err := c.Machines(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	for metric, want := range map[string]client.Duration{"old": 0, "new": client.Second, "fine": 2000} {
		err := sources[metric].Record(time.UnixMilli(sources[metric].Counter().Next), 1)
		if got := listing.Machines[0].Streams[metric].Hold; got != want || err != nil {
			t.Errorf("%s has hold %v, want %v; recording gave %v", metric, got, want, err)
		}
	}
	if err := producer.Close(t.Context()); err != nil {
		t.Error(err)
	}
}
