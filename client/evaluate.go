package client

import (
	"context"
	"net/http"

	"github.com/lacuna-archive/lacuna/wire"
)

// The request and the reply of [Client.Evaluate].
type (
	Expression      = wire.Expression
	Evaluation      = wire.Evaluation
	EvaluatedSeries = wire.EvaluatedSeries
)

// Evaluate asks for the value of a PromQL expression, with bounds.
func (c *Client) Evaluate(ctx context.Context, x Expression) (*Evaluation, error) {
	req := &request{method: http.MethodPost, target: "/v1/eval"}
	req.takeWait(&x.Wait)
	req.contentType, req.body = formType, []byte(x.Values().Encode())
	r, err := c.do(ctx, req)
	if err != nil {
		return nil, err
	}
	defer r.close()
	evaluation, err := wire.DecodeJSONEvaluation(r.body.Bytes())
	if err != nil {
		return nil, r.notFromANode(err)
	}
	return evaluation, nil
}
