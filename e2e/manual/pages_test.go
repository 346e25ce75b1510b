package manual

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/lacuna-archive/lacuna/internal/cli"
)

const (
	repository = "../.."
	docs       = repository + "/docs"
)

var (
	fenced     = regexp.MustCompile("(?s)```.*?```")
	code       = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link       = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)`)
	unanchored = regexp.MustCompile(`[^\pL\pN _-]`)
	mention    = regexp.MustCompile(`\bdocs/[\w/-]+\.md`)
	command    = regexp.MustCompile("(?m)(?:^|[` ])lacuna ([a-z][^|;#`\n]*)")
	quoted     = regexp.MustCompile(`(?s) '.*?'|\\\n`)
)

// texts reads the files under some paths of the repository whose names match a pattern.
func texts(t *testing.T, names string, roots ...string) map[string]string {
	all, wanted := map[string]string{}, regexp.MustCompile(names)
	for _, root := range roots {
		err := filepath.WalkDir(filepath.Join(repository, root), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !wanted.MatchString(path) {
				return err
			}
			text, err := os.ReadFile(path)
			all[path] = string(text)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return all
}

// anchors returns the names that GitHub gives to a page's headings.
func anchors(page string) (names []string) {
	for _, found := range heading.FindAllStringSubmatch(fenced.ReplaceAllString(page, ""), -1) {
		names = append(names, strings.ReplaceAll(unanchored.ReplaceAllString(strings.ToLower(found[1]), ""), " ", "-"))
	}
	return names
}

func TestPagesLinkToFilesAndHeadingsThatExist(t *testing.T) {
	pages := texts(t, `\.md$`, "README.md", "CHANGELOG.md", "UPGRADING.md", "docs", "journal")
	for path, text := range pages {
		for _, found := range link.FindAllStringSubmatch(code.ReplaceAllString(text, ""), -1) {
			file, anchor, _ := strings.Cut(found[1], "#")
			target := path
			if file != "" {
				target = filepath.Join(filepath.Dir(path), file)
			}
			_, err := os.Stat(target)
			if err != nil || anchor != "" && !slices.Contains(anchors(pages[target]), anchor) {
				t.Errorf("%s links to %s, which does not exist", path, found[1])
			}
		}
	}
}

func TestPagesThatAreMentionedExist(t *testing.T) {
	files := texts(t, `\.(go|py|js|md|ya?ml|service)$|Containerfile$`,
		".golangci.yml", "client", "cmd", "deploy", "docs", "e2e", "internal", "journal", "model", "protocolmodel", "python", "wire")
	for path, text := range files {
		for _, page := range mention.FindAllString(text, -1) {
			if _, err := os.Stat(filepath.Join(repository, page)); err != nil {
				t.Errorf("%s mentions %s, which does not exist", path, page)
			}
		}
	}
}

func TestPagesNameCommandsAndFlagsThatExist(t *testing.T) {
	program := cli.Model().Node
	for path, text := range texts(t, `\.md$`, "README.md", "docs") {
		for _, piece := range code.FindAllString(text, -1) {
			if strings.HasSuffix(piece, "\\n`") {
				continue // the first bytes of a file
			}
			for _, found := range command.FindAllStringSubmatch(quoted.ReplaceAllString(piece, " "), -1) {
				for _, word := range unknownWords(program, strings.Fields(found[1])) {
					t.Errorf("%s has `lacuna %s`, in which %s is unknown", path, found[1], word)
				}
			}
		}
	}
}

// unknownWords returns the subcommands and flags among some arguments that a command does not have.
func unknownWords(command *kong.Node, words []string) (unknown []string) {
	if len(command.Children) > 0 && len(words) > 0 && !strings.HasPrefix(words[0], "-") {
		i := slices.IndexFunc(command.Children, func(child *kong.Node) bool { return child.Name == words[0] })
		if i < 0 {
			return words[:1]
		}
		return unknownWords(command.Children[i], words[1:])
	}
	if command.DefaultCmd != nil {
		command = command.DefaultCmd
	}
	flags := slices.Concat(command.AllFlags(false)...)
	for _, word := range words {
		name, _, _ := strings.Cut(word, "=")
		if strings.HasPrefix(name, "--") && !slices.ContainsFunc(flags, func(flag *kong.Flag) bool { return "--"+flag.Name == name }) {
			unknown = append(unknown, name)
		}
	}
	return unknown
}
