package settings

import (
	"context"
	"errors"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"

	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/textfile"
)

var commentPattern = regexp.MustCompile(`(?m)(^|\s)#.*$`)

// CanHaveInvalidEntry reports whether the file names the token file of previous in a part that is invalid, or could not
// be read at all. The file then does not say what that token permits.
func (l *AccessList) CanHaveInvalidEntry(previous AccessEntry) bool {
	isMissing := func(word string) bool { return !l.invalidWords[word] }
	return l.IsUnreadable || !slices.ContainsFunc(splitWords(previous.TokenPathText), isMissing)
}

// IsRevokedByTokenFile reports whether the token's file is deleted, or no longer contains the token.
func (e *AccessEntry) IsRevokedByTokenFile() bool {
	content, err := textfile.Read(e.TokenPath, maxFileSize)
	return errors.Is(err, fs.ErrNotExist) || (err == nil && !slices.Contains(strings.Fields(string(content)), e.Token))
}

// decodeEntriesSeparately returns the entries of a file with a syntax error that are valid YAML by themselves. An entry
// starts at a line with a dash in the column of the first one.
func (l *AccessList) decodeEntriesSeparately(ctx context.Context, content string) (nodes []*yaml.Node) {
	content = "\n" + commentPattern.ReplaceAllString(content, "")
	separator := regexp.MustCompile(`\n *- `).FindString(content)
	if separator == "" {
		l.addInvalidText(content)
		return nil
	}
	texts := strings.Split(content, separator)
	l.addInvalidText(texts[0])
	for _, text := range texts[1:] {
		if len(texts) >= minPacedEntryCount {
			_ = pacing.Yield(ctx)
		}
		// A cancellation must not make a valid entry invalid.
		reader := pacing.NewReader(context.WithoutCancel(ctx), strings.NewReader(separator+text))
		if root, err := decodeAccessDocument(reader); err == nil {
			nodes = append(nodes, root.Content...)
		} else {
			l.addInvalidText(text)
		}
	}
	return nodes
}

func (l *AccessList) addInvalidNode(node *yaml.Node) {
	l.addInvalidText(resolveAlias(node).Value)
	for _, child := range node.Content {
		l.addInvalidNode(child)
	}
}

func (l *AccessList) addInvalidText(text string) {
	for _, word := range splitWords(text) {
		l.invalidWords[word] = true
	}
}

func splitWords(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool {
		return unicode.IsSpace(character) || strings.ContainsRune(`,:{}[]'"`, character)
	})
}
