package api

import (
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/klauspost/compress/gzip"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// maxBody is the size of the largest body, after any decompression.
	maxBody = 64 << 20
	// maxForm is the size of the largest form.
	maxForm = 4 << 20
)

// requestBody returns a request's body and its size, or -1. Reading it reserves memory for the text,
// and whatever goes wrong in that is fit to be the reply.
func requestBody(w http.ResponseWriter, r *http.Request, limit int64) (io.Reader, int64, error) {
	body, size, err := unreservedBody(w, r, limit)
	if err != nil {
		return nil, 0, err
	}
	return &reservingReader{Reader: body, request: r, size: size}, size, nil
}

// inflaterBytes is the memory for undoing gzip.
const inflaterBytes = 64 << 10

// unreservedBody is requestBody for a caller that reserves the memory itself.
func unreservedBody(w http.ResponseWriter, r *http.Request, limit int64) (io.Reader, int64, error) {
	if r.ContentLength > limit {
		return nil, 0, tooLarge(limit)
	}
	body := http.MaxBytesReader(w, r.Body, limit)
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
		return explained{body}, r.ContentLength, nil
	case "gzip":
		if err := memory.Grow(r.Context(), inflaterBytes); err != nil {
			return nil, 0, err
		}
		inflated, err := gzip.NewReader(body)
		if err != nil {
			return nil, 0, explainRead(err)
		}
		return explained{http.MaxBytesReader(w, inflated, limit)}, -1, nil
	default:
		return nil, 0, wire.Errorf(http.StatusUnsupportedMediaType, wire.CodeInvalid, "Content-Encoding %.40q is not known: use gzip, or none", encoding)
	}
}

type explained struct{ io.Reader }

func (e explained) Read(b []byte) (int, error) {
	n, err := e.Reader.Read(b)
	if err != nil && !errors.Is(err, io.EOF) {
		err = explainRead(err)
	}
	return n, err
}

func explainRead(err error) error {
	if over, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return tooLarge(over.Limit)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return wire.Unavailablef("the body took too long to arrive: send it again, in smaller requests if the link is slow")
	}
	return wire.Invalidf("the body cannot be read (%v): check its Content-Length and Content-Encoding", err)
}

func tooLarge(limit int64) error {
	return wire.TooLargef("the body is over the limit of %d MiB: split it into smaller requests", limit>>20)
}

func contentType(r *http.Request) string {
	kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return kind
}

// urlParameters refuses what [url.URL.Query] would drop without a word.
func urlParameters(r *http.Request) (url.Values, error) { return parseParameters(r.URL.RawQuery) }

func parseParameters(encoded string) (url.Values, error) {
	v, err := url.ParseQuery(encoded)
	if err != nil {
		return nil, wire.Invalidf("the parameters are malformed (%.100s): percent-encode each value, as curl --data-urlencode does", err)
	}
	return v, nil
}

// formParameters returns the parameters in the URL and in the body together.
// A body is never ignored, because it might have narrowed the selection.
func formParameters(w http.ResponseWriter, r *http.Request) (v url.Values, _ error) {
	defer func() { noteParameters(w, v) }()
	if r.ContentLength == 0 {
		return urlParameters(r)
	}
	if contentType(r) != "application/x-www-form-urlencoded" {
		return nil, wire.Invalidf("the body is not a form: send the parameters in the URL, or as application/x-www-form-urlencoded")
	}
	body, _, err := requestBody(w, r, maxForm)
	if err != nil {
		return nil, err
	}
	form, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	return parseParameters(r.URL.RawQuery + "&" + string(form))
}

func noParameters(r *http.Request) error {
	if r.URL.RawQuery == "" {
		return nil
	}
	v, err := urlParameters(r)
	if err != nil {
		return err
	}
	return wire.CheckParameters(v)
}
