# `txn` dropped the statements after a line break in an argument

An independent, model-run test of the commands passed a comment and a condition as one argument. The write committed without the condition.

`parseTransaction` let a comment, or an unquoted value, extend to the end of the argument.

A statement with an inner CR or LF is now an error. Splitting it instead would execute the lines of a multi-line value as statements.
The cost: a value with a line break must be a quoted string with `\n`. JSON arguments are unaffected.

Test: `TestStatementWithALineBreakIsRefused`.
