//! Links the lab's binary so that thousands of nodes on one machine can share more of it.
//!
//! A node that has a machine to itself gains nothing, and would lose the randomisation of its
//! addresses. So the product's binary is linked as usual.

fn main() {
    // With fixed addresses no node needs its own copy of the tables that relocation fills in.
    println!("cargo::rustc-link-arg-bins=-no-pie");
    // See `src/text.rs`.
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=2097152");
    // With a profile, this keeps the code that runs often together.
    println!("cargo::rustc-link-arg-bins=-Wl,-z,keep-text-section-prefix");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,separate-loadable-segments");
}
