/**
 * {@code gridfold init} and {@code gridfold token}: a cluster's certificate authority, its nodes'
 * certificates, and tokens.
 */
package io.gridfold.cli.security;
