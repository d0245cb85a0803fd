//! The positions in a circuit that a relay offers to take.

use serde::{Deserialize, Serialize};

/// Its serialized form is a non-empty list of `"guard"`, `"middle"` and `"exit"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<Role>", into = "Vec<Role>")]
pub struct Roles {
    pub guard: bool,
    pub middle: bool,
    pub exit: bool,
}

impl Default for Roles {
    /// Being an exit is opt-in.
    fn default() -> Self {
        Self {
            guard: true,
            middle: true,
            exit: false,
        }
    }
}

impl Roles {
    pub fn contains(self, role: Role) -> bool {
        match role {
            Role::Guard => self.guard,
            Role::Middle => self.middle,
            Role::Exit => self.exit,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Guard,
    Middle,
    Exit,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Guard, Self::Middle, Self::Exit];
}

impl TryFrom<Vec<Role>> for Roles {
    type Error = &'static str;

    fn try_from(roles: Vec<Role>) -> Result<Self, Self::Error> {
        if roles.is_empty() {
            return Err(r#"expected at least one of "guard", "middle" and "exit""#);
        }
        let [guard, middle, exit] = Role::ALL.map(|role| roles.contains(&role));
        Ok(Self {
            guard,
            middle,
            exit,
        })
    }
}

impl From<Roles> for Vec<Role> {
    fn from(roles: Roles) -> Self {
        Role::ALL
            .into_iter()
            .filter(|role| roles.contains(*role))
            .collect()
    }
}
