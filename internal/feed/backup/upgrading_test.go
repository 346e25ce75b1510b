package backup

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestARestoreSendsNothingToAnArchiveThatIsBeingUpgraded(t *testing.T) {
	t.Parallel()
	file := backUp(t, newStory(t).Client)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			t.Errorf("got %s %s", r.Method, r.URL)
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write([]byte("{}"))
	}))
	defer node.Close()
	c, err := client.New(client.Config{URLs: []string{node.URL}})
	check(t, err)
	defer c.Close()
	if _, err := Restore(t.Context(), c, bytes.NewReader(file), quietly); err == nil || !strings.Contains(err.Error(), "upgrade them first") {
		t.Errorf("got %v", err)
	}
}
