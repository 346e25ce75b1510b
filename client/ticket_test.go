package client

import (
	"net/http"
	"testing"
	"testing/synctest"
)

func TestALaterFailureDoesNotHideAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		code := CodeUnknownOutcome
		c, _ := fakeCluster(t, Config{}, 3, func(w http.ResponseWriter, r *http.Request) {
			refusing(http.StatusServiceUnavailable, code, "1")(w, r)
			code = CodeUnavailable
		})
		if _, err := c.Declare(t.Context(), Declaration{Machines: []Machine{{Name: "a"}}}); !HasCode(err, CodeUnknownOutcome) {
			t.Errorf("got %v", err)
		}
	})
}
