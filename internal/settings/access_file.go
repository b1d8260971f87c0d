package settings

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/textfile"
)

// maxAccessFileSize holds 100,000 cluster IDs of the length of a lock hash.
const maxAccessFileSize = 8 << 20

// ReadAccessFile returns the grant of each token that the YAML list at path names. Errors name the file and the line.
func ReadAccessFile(path string) (map[string]*access.Grant, error) {
	content, err := textfile.Read(path, maxAccessFileSize)
	if err != nil {
		return nil, err
	}
	if len(bytes.TrimSpace(content)) == 0 {
		return nil, fmt.Errorf("%s: the file is empty; write [] for a list without tokens", path)
	}
	root, err := decodeDocument(content, yaml.SequenceNode, `"- {token-file: FILE, role: ROLE}"`)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	grants, lines := map[string]*access.Grant{}, map[string]int{}
	for _, node := range root.Content {
		token, grant, err := decodeAccessEntry(resolveAlias(node), filepath.Dir(path))
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, node.Line, err)
		}
		if line, isRepeated := lines[token]; isRepeated {
			return nil, fmt.Errorf("%s:%d: the token is the same as on line %d; merge the entries", path, node.Line, line)
		}
		grants[token] = grant
		lines[token] = node.Line
	}
	return grants, nil
}

// decodeAccessEntry refuses an unknown key, because a misspelled "clusters" would grant all clusters.
func decodeAccessEntry(entry *yaml.Node, directory string) (token string, grant *access.Grant, err error) {
	if entry.Kind != yaml.MappingNode {
		return "", nil, errors.New("expected an entry with the keys token-file, role and optionally clusters")
	}
	grant = &access.Grant{}
	var keys []string
	for index := 0; index < len(entry.Content); index += 2 {
		key, value := entry.Content[index].Value, resolveAlias(entry.Content[index+1])
		if slices.Contains(keys, key) {
			return "", nil, fmt.Errorf("the key %s is repeated; start each entry with a dash", key)
		}
		keys = append(keys, key)
		switch key {
		case "token-file":
			token, err = readEntryToken(value.Value, directory)
		case "role":
			grant.Role, err = parseRole(value.Value)
		case "clusters":
			grant.Clusters, err = decodeClusters(value)
		default:
			return "", nil, fmt.Errorf("unknown key %.16q, expected token-file, role or clusters", key)
		}
		if err != nil {
			return "", nil, fmt.Errorf("%s: %w", key, err)
		}
	}
	for _, required := range []string{"token-file", "role"} {
		if !slices.Contains(keys, required) {
			return "", nil, fmt.Errorf("the entry lacks the key %s", required)
		}
	}
	return token, grant, nil
}

// readEntryToken resolves a relative path against directory.
func readEntryToken(path, directory string) (string, error) {
	if path == "" {
		return "", errors.New("expected the path of one file")
	}
	path, err := ExpandPath(path)
	if err != nil {
		return "", err
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(directory, path)
	}
	return ReadToken(path)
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
func decodeClusters(list *yaml.Node) (clusterIDs []string, err error) {
	if list.Kind != yaml.SequenceNode || len(list.Content) == 0 {
		return nil, errors.New("expected a list of at least one ID, such as [alpha]; omit the key to grant all clusters")
	}
	for index, node := range list.Content {
		id := strings.TrimSpace(resolveAlias(node).Value)
		if id == "" || len(id) > dutyset.MaxClusterIDLength {
			return nil, fmt.Errorf("element %d is not an ID of 1 to %d bytes", index+1, dutyset.MaxClusterIDLength)
		}
		clusterIDs = append(clusterIDs, id)
	}
	slices.Sort(clusterIDs)
	return slices.Compact(clusterIDs), nil
}
