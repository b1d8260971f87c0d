//go:build deploy

package deploy_test

import (
	"regexp"
	"testing"
)

// A time daemon that follows a wrong server keeps the clock within max-drift, and would put proposals before their
// slot.
func TestShippedConfigurationEnablesNoTimeSource(t *testing.T) {
	for path, pattern := range map[string]string{
		"deploy/dutyd.yaml":            `(?m)^time-sources:.*`,
		"deploy/docker/compose.yaml":   `DUTYD_TIME_SOURCES:?-[^}]+`,
		"deploy/systemd/dutyd.service": `DUTYD_TIME_SOURCES|--time-sources`,
	} {
		if setting := regexp.MustCompile(pattern).FindString(readRepositoryFile(t, path)); setting != "" {
			t.Errorf("%s has %q, expected no time source", path, setting)
		}
	}
}
