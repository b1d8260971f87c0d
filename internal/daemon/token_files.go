package daemon

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/settings"
)

// tokenFiles is one read of the files that AccessOptions names.
type tokenFiles struct {
	// entries holds the valid tokens. It is nil if no file is named.
	entries []settings.AccessEntry
	list    settings.AccessList
	// hasInvalidAdminFile is true if AccessOptions.AuthTokenFile has no valid token.
	hasInvalidAdminFile bool
	// err is the first error.
	err error
}

func (o *AccessOptions) readTokens(ctx context.Context) (tokens tokenFiles) {
	if !o.hasTokens() {
		return tokens
	}
	if o.AccessFile != "" {
		var err error
		tokens.list, err = settings.ReadAccessFile(ctx, o.AccessFile)
		if err != nil {
			tokens.err = fmt.Errorf("--access-file: %w", err)
		}
	}
	tokens.entries = append([]settings.AccessEntry{}, tokens.list.Entries...)
	if o.AuthTokenFile != "" {
		tokens.err = cmp.Or(tokens.err, tokens.addAdminToken(o.getTokenFlag(), o.AuthTokenFile))
	}
	return tokens
}

func (t *tokenFiles) addAdminToken(flagName, path string) error {
	token, err := settings.ReadToken(path)
	if err != nil {
		t.hasInvalidAdminFile = true
		return fmt.Errorf("%s: %w", flagName, err)
	}
	index := slices.IndexFunc(t.entries, func(entry settings.AccessEntry) bool { return entry.Token == token })
	if index < 0 {
		t.entries = append(t.entries, settings.AccessEntry{
			Token: token, Grant: &access.Grant{Role: access.Admin}, TokenPath: path,
		})
	} else if t.entries[index].Grant.CheckRoute(access.Admin, false) != nil {
		return fmt.Errorf("%s has an admin token that --access-file restricts; use two tokens", flagName)
	}
	return nil
}

// selectEntries returns the tokens that replace previous. After an error it grants nothing, and applies each revocation
// that the files show: a previous token stays only as far as a valid entry permits, or while an invalid one can name it.
func (t *tokenFiles) selectEntries(previous []settings.AccessEntry) []settings.AccessEntry {
	if t.err == nil {
		return t.entries
	}
	if previous == nil || t.entries == nil {
		return previous
	}
	validEntries := map[string]settings.AccessEntry{}
	for _, entry := range t.entries {
		validEntries[entry.Token] = entry
	}
	retained := []settings.AccessEntry{}
	for _, entry := range previous {
		if next, isValid := validEntries[entry.Token]; isValid {
			next.Grant = entry.Grant.Intersect(next.Grant)
			if next.Grant != nil {
				retained = append(retained, next)
			}
		} else if t.isUndetermined(entry) {
			retained = append(retained, entry)
		}
	}
	return retained
}

func (t *tokenFiles) isUndetermined(previous settings.AccessEntry) bool {
	isNamed := t.hasInvalidAdminFile
	if previous.TokenPathText != "" {
		isNamed = t.list.CanHaveInvalidEntry(previous)
	}
	return isNamed && !previous.IsRevokedByTokenFile()
}

// newPolicy returns nil if entries is nil.
func newPolicy(entries []settings.AccessEntry) access.Policy {
	if entries == nil {
		return nil
	}
	grants := map[string]*access.Grant{}
	for _, entry := range entries {
		grants[entry.Token] = entry.Grant
	}
	return access.NewPolicy(grants)
}

// readValidPolicy returns the tokens of the valid entries. They can request a reload that fails on another entry, which
// still applies revocations.
func (o *AccessOptions) readValidPolicy(ctx context.Context) access.Policy {
	return newPolicy(o.readTokens(ctx).entries)
}
