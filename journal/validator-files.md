# Reading validator lists

## Problem

Lists come from spreadsheets, editors and three tools. A row that is silently skipped or misread is a validator that never
attests, so tolerance must not hide typing errors. The list is also read before a restarted node can fire.

## Tolerance

| Input | Decision | Reason |
|-|-|-|
| A title before the first row | Skipped and logged, unless its first word resembles an index or it contains a key | `12x` on line 1 is a typing error, not a title. A file with only titles is an error. |
| `1,2,3`, or an index and a key with no header | Error | Otherwise validators would become cluster IDs. |
| Columns `index` and `pubkey` | The key is used | `index` can be a row number. |
| Deposit data beside a cluster lock | Merged, with the lock's cluster | Both list the same keys, and only one has a cluster. |
| `list.txt~` in a directory | Not read | It would keep a removed validator. |
| An empty file | Error; a comment line makes it valid | It was valid at first, but a failed export then removed every validator on a reload. |
| Only white space | Error, like an empty file | `echo "$FAILED" > list` leaves a newline. |
| Only a header, or `[]` | Valid, with a warning | Deleting the last row leaves these, and an error would keep that validator firing. |
| An empty directory | Valid, with a warning | An error would keep the last removed file's validators firing. |
| Two numbers under `#,Validator`, `cluster,validators` or a one-column header | Error | The header was skipped as a comment or a title, so the row or cluster number was scheduled as the validator. Altered copies did not find this, because they keep the sample's column names. |

195 mechanically altered copies of five samples (encodings, delimiters, title rows, stray text) found two kinds of silent
misread, now tests. Any text was accepted as an SSV owner address, so a leading space made a different cluster. And the
delimiter was the first one on each line, so a tab inside a CSV field moved text into the cluster ID. They also found an
unhelpful error for JSON after a comment line. The parser reads all 17 lock files in Charon's repository (v1.0 to v1.12);
the oldest have a base64 `lock_hash`, which is kept as it is.

## Line numbers in JSON

Keyshares files are mostly data that the scheduler does not need, so they are streamed. The decoder is given one line per
read, and the reader's line count is then the decoder's position. This needs no offset from the decoder and no second pass.

## Speed

`BenchmarkLoad` at 40,000 validators with `-cpu 2`, old and new alternately, on a shared AMD EPYC at a load of 35:

| Design | Indices, ms | Keys, ms | Allocated for indices |
|-|-|-|-|
| Chunks of 512 entries, copied at the end; a growing map of 64-bit hashes | 46, 41, 40 | 58, 66, 93 | 9.6 MB |
| One slice and a map of 32-bit hashes, sized by counting lines first | 27, 24, 29 | 40, 50, 52 | 5.0 MB |

The chunks were meant to avoid the cost of growing a slice, but the profile had 18% of a load in the final copy. Reading
the file twice is cheaper. The two changes were measured only together.

## Ignored columns

Release 0.1.0 split each line by itself and removed comments first, so the text of an ignored column could drop a row (`#N/A`), drop its
cluster (`gm #staking`) or refuse the list (a line break, `19" rack`). One `encoding/csv` reader now reads every record, and a comment can
start only where no column that is read follows.

| Option | Result |
|-|-|
| `ReadAll` with `Comment = '#'` | Drops `#N/A,12,a`, and cannot follow the inline comments and mixed delimiters that 0.1.0 reads |
| `LazyQuotes` for the whole file | An unclosed quote in a note silently takes all later rows into that note |
| **Strict first, then lazy for that one line** | Reads both kinds of cell, and an unclosed quote is an error |

`#text,12,a` under an ignored first column can be a row or a commented-out one. It is read as a row, and `# text` stays a comment.
Errors quote nothing. Quoting only after a valid row was considered, but a secret can follow a line of digits.
