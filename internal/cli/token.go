package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
)

type tokenCmd struct {
	Create tokenCreateCmd `cmd:"" help:"Make a token, and print it. It cannot be shown again."`
	List   tokenListCmd   `cmd:"" help:"List the tokens."`
	Revoke tokenRevokeCmd `cmd:"" help:"Revoke a token."`
}

type tokenCreateCmd struct {
	Name  string   `arg:"" help:"A name by which to list and revoke it."`
	Role  string   `required:"" enum:"read,write,admin" placeholder:"ROLE" help:"read, write or admin."`
	Sites []string `name:"site" placeholder:"SITE" help:"The sites of a write token."`
	Connection
}

func (c *tokenCreateCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	secret, err := archive.CreateToken(ctx, client.Token{Name: c.Name, Role: c.Role, Sites: c.Sites})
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
	s := newSheet(console.Out, c.Format, "name", "role", "created", "sites")
	for _, t := range tokens {
		s.row(s.text(t.Name), s.text(t.Role), s.time(t.Created), s.text(strings.Join(t.Sites, " ")))
	}
	return s.flush()
}

type tokenRevokeCmd struct {
	Name string `arg:"" help:"The token's name."`
	Connection
}

func (c *tokenRevokeCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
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
