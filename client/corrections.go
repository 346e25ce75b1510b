package client

import (
	"cmp"
	"context"
	"net/http"
	"net/url"

	"github.com/lacuna-archive/lacuna/wire"
)

// The types of corrections.
type (
	Correction     = wire.Correction
	CorrectionList = wire.CorrectionList
	Void           = wire.Void
	Reversal       = wire.Reversal
)

// CodeVoided is [wire.CodeVoided].
const CodeVoided = wire.CodeVoided

// Corrections lists those of the machines that match, or of all, in the order in which they were made. An id narrows that to one.
func (c *Client) Corrections(ctx context.Context, match, id string) (*CorrectionList, error) {
	params := url.Values{}
	for name, value := range map[string]string{"match": match, "id": id} {
		if value != "" {
			params.Set(name, value)
		}
	}
	return c.correctionList(ctx, http.MethodGet, "/v1/corrections", params, nil)
}

// Void says that nothing was due from some machines for some time, and returns an entry for each. All have the id
// that [Client.Reverse] takes. It needs an administrator.
func (c *Client) Void(ctx context.Context, v Void) (*CorrectionList, error) {
	v.ID = cmp.Or(v.ID, wire.NewCorrectionID()) // so that a second attempt makes no second void
	return c.correctionList(ctx, http.MethodPost, "/v1/corrections/void", nil, v)
}

// Reverse ends a void. What it has hidden counts again, and what has replaced that does not. It needs an administrator.
func (c *Client) Reverse(ctx context.Context, r Reversal) (*CorrectionList, error) {
	return c.correctionList(ctx, http.MethodPost, "/v1/corrections/reverse", nil, r)
}

// TakeIn is [wire.TakeIn].
type TakeIn = wire.TakeIn

// TakeIn has the whole readings count that producers have set aside for some machines, and returns an entry for each new stretch.
// A write token does so only as far back as it may date its sites' past.
func (c *Client) TakeIn(ctx context.Context, t TakeIn) (*CorrectionList, error) {
	return c.correctionList(ctx, http.MethodPost, "/v1/corrections/take-in", nil, t)
}

func (c *Client) correctionList(ctx context.Context, method, path string, params url.Values, body any) (*CorrectionList, error) {
	var list CorrectionList
	if err := c.callJSON(ctx, &request{method: method, target: withParams(path, params)}, body, &list); err != nil {
		return nil, err
	}
	return &list, nil
}

type asStoredKey struct{}

// AsStored returns a context whose queries and readings pay no heed to voids, and so agree with the listing of machines.
// It is for programs that copy facts, or fill holes.
func AsStored(ctx context.Context) context.Context {
	return context.WithValue(ctx, asStoredKey{}, true)
}
