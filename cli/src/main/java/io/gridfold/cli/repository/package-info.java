/**
 * Incremental backups in an S3 prefix or a folder. Objects are written once and never changed, and
 * a numbered manifest, written last, says which of them make up one backup.
 */
package io.gridfold.cli.repository;
