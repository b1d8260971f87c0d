package settings

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/textfile"
)

// maxAccessFileSize holds 100,000 cluster IDs of the length of a lock hash.
const maxAccessFileSize = 8 << 20

// minPacedEntryCount entries take about a millisecond.
const minPacedEntryCount = 64

// AccessEntry is one token with its grant.
type AccessEntry struct {
	Token string
	Grant *access.Grant
	// TokenPath is the path of the token's file, and TokenPathText that path as the access file spells it. That is
	// empty for a token that no access file names.
	TokenPath, TokenPathText string
}

// AccessList is what an access file says, also if parts of it are invalid.
type AccessList struct {
	// Entries holds the valid entries.
	Entries []AccessEntry
	// invalidWords holds the words of the invalid entries.
	invalidWords map[string]bool
	// IsUnreadable is true if nothing is known about the entries.
	IsUnreadable bool
}

// ReadAccessFile reads the YAML list at path. The error is the first one, and names the file and the line. The list is
// valid with an error too, so that a reload can apply its revocations. ctx paces the parser.
func ReadAccessFile(ctx context.Context, path string) (AccessList, error) {
	content, err := textfile.Read(path, maxAccessFileSize)
	if err != nil {
		return AccessList{IsUnreadable: true}, err
	}
	if len(bytes.TrimSpace(content)) == 0 {
		return AccessList{IsUnreadable: true}, fmt.Errorf("%s: the file is empty; write [] for a list without tokens", path)
	}
	list := AccessList{invalidWords: map[string]bool{}}
	root, err := decodeAccessDocument(pacing.NewReader(ctx, bytes.NewReader(content)))
	if err != nil && ctx.Err() != nil {
		return AccessList{IsUnreadable: true}, fmt.Errorf("%s: %w", path, ctx.Err())
	} else if err != nil {
		_ = list.addEntries(ctx, list.decodeEntriesSeparately(ctx, string(content)), path) // err is the first error.
		return list, fmt.Errorf("%s: %w", path, err)
	}
	err = list.addEntries(ctx, root.Content, path)
	return list, err
}

func decodeAccessDocument(content io.Reader) (*yaml.Node, error) {
	return decodeDocument(content, yaml.SequenceNode, `"- {token-file: FILE, role: ROLE}"`)
}

func (l *AccessList) addEntries(ctx context.Context, nodes []*yaml.Node, path string) (firstErr error) {
	lines := map[string]int{}
	for _, node := range nodes {
		if len(nodes) >= minPacedEntryCount {
			_ = pacing.Yield(ctx) // Each entry reads a file.
		}
		entry, err := decodeAccessEntry(ctx, resolveAlias(node), filepath.Dir(path))
		if line, isRepeated := lines[entry.Token]; isRepeated && err == nil {
			err = fmt.Errorf("the token is the same as on line %d; merge the entries", line)
		}
		if err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("%s:%d: %w", path, node.Line, err))
			l.addInvalidNode(resolveAlias(node))
			continue
		}
		l.Entries = append(l.Entries, entry)
		lines[entry.Token] = node.Line
	}
	return firstErr
}

// decodeAccessEntry refuses an unknown key, because a misspelled "clusters" would grant all clusters. It also refuses
// an entry with neither that key nor braces, which is how a half-written entry of a scoped token reads.
func decodeAccessEntry(ctx context.Context, node *yaml.Node, directory string) (entry AccessEntry, err error) {
	if node.Kind != yaml.MappingNode {
		return entry, errors.New("expected an entry with the keys token-file, role and clusters")
	}
	entry.Grant = &access.Grant{}
	var keys []string
	for index := 0; index < len(node.Content); index += 2 {
		key, value := node.Content[index].Value, resolveAlias(node.Content[index+1])
		if slices.Contains(keys, key) {
			return entry, fmt.Errorf("the key %s is repeated; start each entry with a dash", key)
		}
		keys = append(keys, key)
		switch key {
		case "token-file":
			err = entry.readToken(value.Value, directory)
		case "role":
			entry.Grant.Role, err = parseRole(value.Value)
		case "clusters":
			entry.Grant.Clusters, err = decodeClusters(ctx, value)
		default:
			return entry, fmt.Errorf("unknown key %.16q, expected token-file, role or clusters", key)
		}
		if err != nil {
			return entry, fmt.Errorf("%s: %w", key, err)
		}
	}
	for _, required := range []string{"token-file", "role"} {
		if !slices.Contains(keys, required) {
			return entry, fmt.Errorf("the entry lacks the key %s", required)
		}
	}
	if node.Style&yaml.FlowStyle == 0 && !slices.Contains(keys, "clusters") {
		return entry, errors.New(`the entry lacks the key clusters; write "clusters: all" to grant all validators`)
	}
	return entry, nil
}

// readToken resolves a relative pathText against directory.
func (e *AccessEntry) readToken(pathText, directory string) (err error) {
	if pathText == "" {
		return errors.New("expected the path of one file")
	}
	e.TokenPathText = pathText
	e.TokenPath, err = ExpandPath(pathText)
	if err != nil {
		return err
	}
	if !filepath.IsAbs(e.TokenPath) {
		e.TokenPath = filepath.Join(directory, e.TokenPath)
	}
	e.Token, err = ReadToken(e.TokenPath)
	return err
}

func parseRole(text string) (access.Role, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "read":
		return access.Read, nil
	case "admin":
		return access.Admin, nil
	}
	return 0, fmt.Errorf("the value is %.16q, expected read or admin", text)
}

// decodeClusters takes each ID as it is written, so 007 and 0x1f are not numbers. It refuses an empty list, which a
// failed export leaves and which must not grant all clusters.
func decodeClusters(ctx context.Context, list *yaml.Node) (clusterIDs []string, err error) {
	if strings.EqualFold(list.Value, "all") {
		return nil, nil
	}
	if list.Kind != yaml.SequenceNode || len(list.Content) == 0 {
		return nil, errors.New("expected a list of at least one ID, such as [alpha], or the word all")
	}
	clusterIDs = make([]string, 0, len(list.Content))
	for index, node := range list.Content {
		_ = pacing.YieldAt(ctx, index) // A cancellation must not make a valid entry invalid.
		id := strings.TrimSpace(resolveAlias(node).Value)
		if id == "" || len(id) > dutyset.MaxClusterIDLength {
			return nil, fmt.Errorf("element %d is not an ID of 1 to %d bytes", index+1, dutyset.MaxClusterIDLength)
		}
		clusterIDs = append(clusterIDs, id)
	}
	pacing.SortFunc(ctx, clusterIDs, strings.Compare)
	return slices.Compact(clusterIDs), nil
}
