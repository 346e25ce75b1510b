package client

import (
	"context"
	"net/http"

	"github.com/lacuna-archive/lacuna/wire"
)

// The types of [Client.Introduce], [Client.Sites] and [Client.Why]. Package wire documents their fields.
type (
	Introduction = wire.Introduction
	Sites        = wire.Sites
	SiteContact  = wire.SiteContact
	Why          = wire.Why
	Cause        = wire.Cause
)

// Introduce changes what the client's requests tell the archive about their producer.
func (c *Client) Introduce(change func(*Introduction)) {
	c.introduction.Lock()
	defer c.introduction.Unlock()
	change(&c.introduction.Introduction)
	c.introduction.header = c.introduction.String()
}

func (c *Client) addIntroduction(header http.Header) {
	c.introduction.Lock()
	defer c.introduction.Unlock()
	if c.introduction.Site != "" {
		header.Set(wire.ProducerHeader, c.introduction.header)
	}
}

// Sites tells when each site was last heard, and what holds its readings back.
func (c *Client) Sites(ctx context.Context) (*Sites, error) {
	var out Sites
	if err := c.Call(ctx, http.MethodGet, "/v1/sites", nil, nil, &out); err != nil {
		return nil, err
	}
	return &out, nil
}

// Why ranks the causes for which a selection lacks readings, and says who can act on each.
func (c *Client) Why(ctx context.Context, s Selection) (*Why, error) {
	req := &request{method: http.MethodPost, target: "/v1/why", contentType: formType, body: []byte(s.Values().Encode())}
	var out Why
	if err := c.callJSON(ctx, req, nil, &out); err != nil {
		return nil, err
	}
	return &out, nil
}

// NoteBackup tells the archive that a backup of it has been finished.
func (c *Client) NoteBackup(ctx context.Context) error {
	return c.Call(ctx, http.MethodPost, "/v1/backup/finished", nil, nil, nil)
}
