// Package logfile writes the prediction log to a folder of Parquet files, and reads its traffic back. docs/prediction-log.md
// describes the columns.
//
// Its invariant is that a file with a visible name is whole. A file is written under a hidden name, which readers of Parquet
// skip, and is synced before it is renamed. So a crash loses the rows of the open file, and no others.
//
// It is apart from package predlog so that a query's path doesn't depend on the Parquet library.
package logfile
