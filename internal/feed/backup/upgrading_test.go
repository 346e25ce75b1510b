package backup

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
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

func TestABackupHasNoWaitsWhileNodesMayGoBack(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	story{t, cluster.Client()}.tell(client.Declaration{Waits: []wire.Wait{{Archive: "other", Site: "ayr"}}})
	for features, want := range map[string]int{"3": 0, "4": 1} {
		c := through(t, func(*http.Request) string { return cluster.URL(0) }, func(reply []byte) []byte {
			return regexp.MustCompile(`"features":\d+`).ReplaceAll(reply, []byte(`"features":`+features))
		})
		if header, err := ReadHeader(bytes.NewReader(backUp(t, c))); err != nil || len(header.Waits) != want {
			t.Errorf("with features %s, got %+v, %v", features, header, err)
		}
	}
}
