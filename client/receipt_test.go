package client

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestWritesAndDeclarationsCarryTheLatestReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		given := []string{"a.7.x", "a.7.x", "", "b.2.x", "b.3.x"}
		var sent []string
		c, _ := fakeCluster(t, Config{}, 1, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(wire.ReceiptHeader, given[len(sent)])
			sent = append(sent, r.Header.Get(wire.ReceiptHeader))
			_, _ = w.Write([]byte(`{"saved": 0}`))
		})
		c.HoldReceipt("a.5.x")
		must(c.Declare(t.Context(), Declaration{}))
		for range 3 {
			must(c.Write(t.Context(), &Write{}))
		}
		must(c.Declare(t.Context(), Declaration{}))
		if want := []string{"a.5.x", "a.7.x", "a.7.x", "a.7.x", "b.2.x"}; !slices.Equal(sent, want) || c.Receipt() != "b.3.x" {
			t.Errorf("it sent %q, and holds %q", sent, c.Receipt())
		}
	})
}
