# A `helm upgrade` changed the settings of the old pods

- **Found by** a model tester, by reading the rendered objects.
- **Symptom:** After an upgrade that changed `settings` or turned TLS on, an old pod's `preStop` command read the new file, could not reach its node, and let the pod stop at an unsafe time.
- **Cause:** All revisions mounted one ConfigMap with a fixed name.
- **Fix:** The settings are an annotation of the pod, which a projected volume mounts. A ConfigMap per revision was rejected: Helm deletes the old one, so an old pod that is evicted during the update could not start again.
- **Cost:** One upgrade step from 0.4.0. The settings are visible in the pod's metadata, as they were in the ConfigMap. No real kubelet has mounted the volume.
- **Test:** `TestChart` in `test/helm` runs the old pod's hook after such an upgrade.
