package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

type tokenCmd struct {
	Create tokenCreateCmd `cmd:"" help:"Make a token, and print it. It cannot be shown again."`
	List   tokenListCmd   `cmd:"" help:"List the tokens."`
	Show   tokenShowCmd   `cmd:"" help:"Show what the token in use allows, and until when."`
	Revoke tokenRevokeCmd `cmd:"" help:"Revoke a token."`

	Backdating tokenBackdatingCmd `cmd:"" help:"Show or change how far back a write token may date its sites' past."`
}

type tokenCreateCmd struct {
	Name    string   `arg:"" help:"A name by which to list and revoke it."`
	Role    string   `required:"" enum:"read,write,admin" placeholder:"ROLE" help:"read, write or admin."`
	Sites   []string `name:"site" placeholder:"SITE" help:"The sites that it is limited to. A write token needs some."`
	Expires string   `placeholder:"WHEN" help:"When it stops working: a duration such as 90d, or a time (default: never)."`
	Connection
}

// expiry returns --expires as a time, or zero for never.
func (c *tokenCreateCmd) expiry(now time.Time) (int64, error) {
	if c.Expires == "" {
		return 0, nil
	}
	text := c.Expires
	if _, err := client.ParseDuration(text); err == nil {
		text = "now+" + text
	}
	at, err := parseTime(text, now)
	switch {
	case err != nil:
		return 0, fmt.Errorf("--expires: %w, or a duration such as 90d", err)
	case at <= now.UnixMilli():
		return 0, fmt.Errorf("--expires %s is not in the future: leave it out for no expiry", c.Expires)
	}
	return at, nil
}

func (c *tokenCreateCmd) Run(ctx context.Context, console *Console) error {
	expires, err := c.expiry(time.Now())
	if err != nil {
		return usageError(err)
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	secret, err := archive.CreateToken(ctx, client.Token{Name: c.Name, Role: c.Role, Sites: c.Sites, Expires: expires})
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(console.Out, printable(secret))
	return err
}

type tokenListCmd struct {
	formatFlag
	Connection
}

func (c *tokenListCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	tokens, err := archive.Tokens(ctx)
	if err != nil {
		return err
	}
	if c.Format == formatJSON {
		return writeJSON(console.Out, client.Tokens{Tokens: tokens})
	}
	return writeTokens(console.Out, c.Format, tokens...)
}

func writeTokens(out io.Writer, format string, tokens ...client.Token) error {
	s := newSheet(out, format, "name", "role", "created", "sites", "expires")
	for _, t := range tokens {
		var created, expires string
		if t.Created != 0 {
			created = s.time(t.Created)
		}
		if t.Expires != 0 {
			expires = s.time(t.Expires)
		}
		if t.Expires != 0 && t.Expires <= time.Now().UnixMilli() && format != formatCSV {
			expires += " EXPIRED"
		}
		s.row(s.text(t.Name), s.text(t.Role), created, s.text(strings.Join(t.Sites, " ")), expires)
	}
	return s.flush()
}

type tokenShowCmd struct {
	formatFlag
	Connection
}

func (c *tokenShowCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	token, err := archive.Token(ctx)
	if err != nil {
		return err
	}
	if c.Format == formatJSON {
		return writeJSON(console.Out, token)
	}
	return writeTokens(console.Out, c.Format, token)
}

type tokenRevokeCmd struct {
	Name string `arg:"" help:"The token's name."`
	Connection
}

func (c *tokenRevokeCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	if err := archive.RevokeToken(ctx, c.Name); err != nil {
		return err
	}
	_, err = fmt.Fprintf(console.Err, "Revoked %s.\n", printable(c.Name))
	return err
}
