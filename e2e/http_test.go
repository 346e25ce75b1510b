package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/lacuna-archive/lacuna/internal/api"
)

var description = sync.OnceValues(func() (*openapi3.T, error) {
	doc, err := openapi3.NewLoader().LoadFromData(api.OpenAPI)
	if err != nil {
		return nil, err
	}
	return doc, doc.Validate(context.Background())
})

func (w *world) http(args []string) error {
	var body string
	header := http.Header{}
	for _, arg := range args[4:] {
		if strings.HasPrefix(arg, "{") || !strings.Contains(arg, ": ") && strings.Contains(arg, "=") {
			body = os.Expand(arg, w.ts.Getenv)
		} else if name, value, ok := strings.Cut(arg, ": "); ok {
			header.Set(name, value)
		} else {
			body = os.Expand(w.ts.ReadFile(arg), w.ts.Getenv)
		}
	}
	status, reply, err := w.exchange(args[1], args[2], os.Expand(args[3], w.ts.Getenv), header, body)
	if err != nil {
		return err
	}
	if status != int(number(args[0])) {
		return fmt.Errorf("status %d: %s", status, reply)
	}
	_, err = w.ts.Stdout().Write(reply)
	return err
}

// exchange sends one request, once, and holds the reply to the API's description.
func (w *world) exchange(node, method, path string, header http.Header, body string) (status int, reply []byte, err error) {
	req, err := http.NewRequest(method, w.cluster.URL(index(node))+path, strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	req.Header, req.Host = header, header.Get("Host")
	if token := w.ts.Getenv("TOKEN"); token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := (&http.Transport{TLSClientConfig: w.admin.TLS, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return 0, nil, err
	}
	defer resp.Body.Close()
	if reply, err = io.ReadAll(resp.Body); err != nil {
		return 0, nil, err
	}
	if retry := resp.StatusCode == 429 || resp.StatusCode == 503; retry && resp.Header.Get("Retry-After") == "" {
		w.ts.Fatalf("status %d has no Retry-After", resp.StatusCode)
	}
	w.ts.Check(conforms(req, resp, reply))
	return resp.StatusCode, reply, nil
}

func conforms(req *http.Request, resp *http.Response, reply []byte) error {
	doc, err := description()
	if err != nil {
		return err
	}
	item := doc.Paths.Find(req.URL.Path)
	if item == nil || item.GetOperation(req.Method) == nil {
		return nil
	}
	route := &routers.Route{Spec: doc, PathItem: item, Operation: item.GetOperation(req.Method)}
	return openapi3filter.ValidateResponse(context.Background(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: req, Route: route},
		Status:                 resp.StatusCode, Header: resp.Header, Body: io.NopCloser(bytes.NewReader(reply)),
	})
}
