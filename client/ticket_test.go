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

func TestAChangeGoesOnceToANodeThatHasNoTickets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		changes := 0
		c, _ := fakeCluster(t, Config{}, 3, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				refusing(http.StatusNotFound, CodeNotFound, "")(w, r)
				return
			}
			if changes++; r.URL.Query().Has("ticket") {
				t.Errorf("it sent %v", r.URL)
			}
			refusing(http.StatusBadGateway, CodeInternal, "")(w, r)
		})
		if err := c.RevokeToken(t.Context(), "ayr"); !HasCode(err, CodeUnknownOutcome) || changes != 1 {
			t.Errorf("after %d requests: %v", changes, err)
		}
	})
}
