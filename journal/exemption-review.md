# Review of the checker's exemptions and of the weakened tests
