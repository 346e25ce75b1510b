package api

import (
	"net/http/httptest"
	"testing"

	askers "github.com/lacuna-archive/lacuna/internal/base/asker"
)

func TestABackupIsAnotherUserOfItsTokenThanTheQuestions(t *testing.T) {
	userAt := func(path string) string {
		r := httptest.NewRequestWithContext(t.Context(), "GET", path, nil)
		r.Pattern = path
		return asker(r)
	}
	for _, path := range []string{"/v1/readings", "/v1/machines"} {
		if backup, questions := userAt(path), userAt("/v1/query"); backup == questions || askers.Of(backup) != askers.Of(questions) {
			t.Errorf("%s is asked by %q, and questions by %q", path, backup, questions)
		}
	}
}
