package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestALineTakesOnlyOneWholeRequestLikeTheRefusedOne(t *testing.T) {
	const head = "POST /v1/query HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer t\r\nContent-Length: 7\r\n\r\n"
	const whole = head + "step=1m"
	earlier := httptest.NewRequest(http.MethodPost, "/v1/query?step=1h", nil)
	earlier.Header.Set("Authorization", "Bearer t")
	r, form := parseLike(earlier, []byte(whole))
	if r == nil || form != "step=1m" || r.RemoteAddr != earlier.RemoteAddr {
		t.Fatalf("it found %v with %q", r, form)
	}
	with := func(old, other string) string { return strings.Replace(whole, old, other, 1) }
	others := []string{
		whole + "G", whole + whole, with("/v1/query", "/v1/write"), with("POST", "PUT"), with("Bearer t", "Bearer u"), with("1.1", "1.0"),
		with("Host: a", "Connection: close"), with("Host: a", "Transfer-Encoding: chunked"), with("Host: a", "Content-Encoding: gzip"),
	}
	for length := range len(whole) {
		others = append(others, whole[:length])
	}
	for _, other := range others {
		r, _ := parseLike(earlier, []byte(other))
		if r != nil {
			t.Errorf("it took %q", other)
		}
	}
}
