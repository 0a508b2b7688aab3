# X9404: Builds that differ only in the Python package join each other

**State:** mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** Two ranks ran commits that differed in what `train` digests and hands over, and in no Rust. Both joined. No wrong result was shown.

**Cause.** The digest that names a build covered twelve crates, but not the Python package, its native module or the libfabric crate.

**Fix.** It covers those too. It is taken when the library is built, so a package that is edited after it has been installed keeps its old name.

**Test.** `crates/graywire/tests/builds.rs`, `a_change_to_the_python_package_alone_makes_another_build`.

**Cost.** A change to the Python package rebuilds the library, and needs a restart of the whole job, as any other change does.
