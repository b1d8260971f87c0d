//go:build helm

package helm_test

import (
	"regexp"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/knownbug"
)

func TestChangedSettingsLeaveTheFileOfAnOldPodUnchanged(t *testing.T) {
	knownbug.ExpectFailure(t, "chart-changes-the-settings-of-old-pods", "the same ConfigMap")
	findConfigMapName := func(maxDrift string) string {
		values := formatRequiredValues("http://beacon.test") +
			"access: {secretName: tokens}\nvalidators: {configMaps: [list]}\nsettings: {max-drift: " + maxDrift + "}\n"
		valuesPath := harness.WriteFile(t, t.TempDir(), "values.yaml", values)
		objects := harness.RunCommand(t, ".", "helm", "template", "dutyd", chartPath, "--values", valuesPath)
		return regexp.MustCompile(`name: (\S+)\ndata:\n  node\.yaml:`).FindStringSubmatch(objects)[1]
	}
	if name := findConfigMapName("400ms"); name == findConfigMapName("300ms") {
		t.Errorf("the old and the new settings are in the same ConfigMap %s", name)
	}
}
