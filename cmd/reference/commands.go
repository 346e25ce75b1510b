package main

import (
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/lacuna-archive/lacuna/internal/cli"
)

// plain keeps help, which is plain text, from being read as Markdown.
var plain = strings.NewReplacer(`\`, `\\`, "*", `\*`, "__", `\_\_`, "<", `\<`, "~", `\~`, "$", `\$`).Replace

func commandsPage() string {
	p := newPage("Commands", "the help in internal/cli")
	p.paragraph("`lacuna COMMAND --help` prints the same text. [Conventions](conventions.md) covers times, output formats and exit statuses.")
	p.paragraph("## Connection flags")
	connection := flagRows(kong.Must(&cli.Connection{}, kong.NoDefaultHelp()).Model.Node)
	heads := []string{"flag or argument", "meaning"}
	p.table(heads, connection)

	var describe func(command *kong.Node, heading string)
	describe = func(command *kong.Node, heading string) {
		if command.Hidden {
			return
		}
		p.paragraph(heading + " " + command.FullPath())
		all := flagRows(command)
		own := slices.DeleteFunc(slices.Clone(all), func(row []string) bool {
			return slices.ContainsFunc(connection, func(shared []string) bool { return slices.Equal(row, shared) })
		})
		p.paragraph(sentences(plain(command.Help), plain(command.Detail),
			when(command.Parent.DefaultCmd == command, code(command.Parent.FullPath())+" alone does the same."),
			when(len(own) < len(all), "It takes the [connection flags](#connection-flags).")))
		p.table(heads, own)
		for _, child := range command.Children {
			describe(child, heading+"#")
		}
	}
	for _, command := range cli.Model().Children {
		describe(command, "##")
	}
	return p.String()
}

func flagRows(command *kong.Node) (rows [][]string) {
	for _, argument := range command.Positional {
		rows = append(rows, []string{code(argument.Summary()), plain(argument.Help)})
	}
	for _, flag := range command.Flags {
		if flag.Hidden {
			continue
		}
		rows = append(rows, []string{code(flag.String()), sentences(plain(flag.Help), when(flag.Required && len(flag.Xor) == 0, "Required."),
			when(flag.PlaceHolder != "" && !strings.Contains(flag.Help, "default"), note("Default", flag.Default)), note("Variable", flag.Envs...))})
	}
	return rows
}
